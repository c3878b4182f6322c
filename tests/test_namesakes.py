"""Names that pass on: a VM's, a gateway's and a hostname. No request may pass for its namesake's."""

import base64
import json
import re

import pytest

from harness import CommandFailed
from harness.cluster import run
from harness.etcd_chaos.history import History
from test_gateway import Web, program  # noqa: F401


def send(c, vm, number, vm_id=None):
    tag = ["--tag", f".{vm_id}"] if vm_id else []
    return c.keel("vm", "send", vm, "count", *tag, client="payroll", number=number)["reply"]


def test_a_chosen_number_runs_in_a_namesake_only_if_the_command_names_it(steady_cluster):
    c = steady_cluster
    c.create_vm("teller", guest="counter")
    first = c.vm("teller")["id"]
    assert send(c, "teller", 7) == "1"
    c.keel("vm", "delete", "teller")
    c.create_vm("teller", guest="counter")
    second = c.vm("teller")["id"]
    with pytest.raises(CommandFailed, match=f"not sent.*--tag .{second}"):
        send(c, "teller", 7)
    assert send(c, "teller", 8, second) == "1"
    with pytest.raises(CommandFailed, match="now another VM"):
        send(c, "teller", 8, first)


def test_a_copy_answers_for_its_original_only_what_it_has_inherited(steady_cluster, tmp_path):
    c = steady_cluster
    c.create_vm("teller", guest="counter")
    original = c.vm("teller")["id"]
    assert send(c, "teller", 1) == "1"
    c.keel("vm", "export", "teller", tmp_path / "export")
    c.keel("vm", "delete", "teller")
    c.keel("vm", "import", "teller", tmp_path / "export")
    c.keel("vm", "start", "teller")
    copy = c.vm("teller")["id"]
    assert [send(c, "teller", 2, copy) for _ in range(2)] == ["2", "2"]
    assert [send(c, "teller", 1, vm_id) for vm_id in (original, copy)] == ["1", "1"]
    with pytest.raises(CommandFailed, match="now another VM"):
        send(c, "teller", 2, original)


def test_no_client_can_take_a_gateways_name(steady_cluster, program):  # noqa: F811
    first, second = (Web(steady_cluster, program) for _ in range(2))
    name, number = re.search(r"Keel-Client: (\S+)\s+Keel-Number: (\d+)", first.ask().json()["head"]).groups()
    assert steady_cluster.call("PUT", f"/v1/vms/{second.name}/inbox/{name}/1").status == 400
    assert second.ask().status == 200
    assert steady_cluster.keel("trace", first.name, name, number)["client"] == name


def test_a_deletion_that_a_wrong_clock_has_dated_frees_no_hostname(steady_cluster, program):  # noqa: F811
    c, web = steady_cluster, Web(steady_cluster, program, "--key-lifetime", 3600)
    c.keel("vm", "delete", web.name, yes=True)
    etcdctl, key = History(c).etcdctl, f"/keel/hostnames/{web.hostname}"
    record = json.loads(base64.b64decode(json.loads(run(*etcdctl, "get", key))["kvs"][0]["value"]))
    record["vm_deleted_ns"] -= 7200 * 10**9  # As a host that is two hours behind writes it.
    run(*etcdctl, "put", key, json.dumps(record))
    asked = c.call("POST", f"/v1/vms/heir/expose?hostname={web.hostname}&check=true")
    assert (asked.status, asked.reason()) == (409, "keys_still_live")
