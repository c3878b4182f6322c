"""Giving, keeping, changing and withdrawing `safe_to_end`."""

import pytest

from test_apply import USAGE, declare, refusal  # noqa: F401
from test_restart import STARTER, keel, start, started


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def declared(c, vm):
    return c.vm(vm)["program"]["safe_to_end"]


def test_it_belongs_to_a_release_and_changes_with_no_restart(c):
    started(c, "create", "vm", "--safe-to-end", "between-requests")
    assert (declared(c, "vm"), c.send("vm", "count")) == ("between-requests", "1")
    c.keel("vm", "set", "vm", safe_to_end="on-exit")
    c.keel("vm", "move", "vm")
    assert (declared(c, "vm"), c.send("vm", "count")) == ("on-exit", "2")
    assert "on-exit" in keel(c, "vm", "show", "vm").stdout

    started(c, "restart", "vm", "--env", "V=2")
    assert declared(c, "vm") == "on-exit"
    started(c, "restart", "vm", "--env", "V=3", "--safe-to-end", "between-requests")
    assert declared(c, "vm") == "between-requests"
    c.keel("vm", "restart", "vm", back=True)
    assert declared(c, "vm") == "on-exit"
    c.keel("vm", "set", "vm", safe_to_end="none")
    assert declared(c, "vm") is None


def test_other_values_are_refused(c, declare):  # noqa: F811
    refused = start(c, "create", "odd", "--safe-to-end", "always")
    assert refused.returncode == USAGE and "between-requests" in refused.stderr
    answer = c.call("PUT", "/v1/vms/odd?memory_mib=16&safe_to_end=always", STARTER.read_bytes())
    assert answer.status == 400 and b"between-requests or on-exit" in answer.body
    code, message = refusal(c, "apply", declare(name="odd", safe_to_end="on_exit"))
    assert code == USAGE and 'safe_to_end must be "between-requests" or "on-exit"' in message
    assert "odd" not in [vm["name"] for vm in c.keel("vm", "list")["vms"]]


def test_a_file_changes_it_with_no_restart(c, declare):  # noqa: F811
    keys = {"name": "filed", "program": "starter", "kind": "worker"}
    for count, when in enumerate(["on-exit", "between-requests", None], 1):
        file = declare(**keys, safe_to_end=when)
        c.keel("apply", file)
        assert (declared(c, "filed"), c.send("filed", "count")) == (when, str(count))
        assert c.keel("apply", file)["changes"] == []
