"""What a `keel apply` that was held up may still change, and the grace that goes with a release."""

import json
import os
import pty
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest

from harness import BUILD, wait_for
from test_apply import UNKNOWN, c, declare  # noqa: F401
from test_calls import connect
from test_rollout_records import rollouts
from test_rollouts import running_apply


def names(cluster):
    return [vm["name"] for vm in cluster.keel("vm", "list")["vms"]]


@contextmanager
def frozen_apply(cluster, file, *options, at):
    """It is stopped while it watches the new VM `at`, and runs to its end after the block."""
    own = file.rename(file.with_name("frozen.toml"))
    with running_apply(cluster, own, "--watch", "6", *options) as command:
        wait_for(lambda: at in names(cluster), "its first VM")
        command.send_signal(signal.SIGSTOP)
        os.waitpid(command.pid, os.WUNTRACED)
        yield command
        command.send_signal(signal.SIGCONT)
        command.wait(60)


@contextmanager
def asking_apply(cluster, file, *options):
    """It waits at its question, and is told yes after the block."""
    keyboard, terminal = pty.openpty()
    own = file.rename(file.with_name("asking.toml"))
    words = [BUILD / "bin/keel", "--profile", cluster.profile, "apply", own, "--watch", "0", *options]
    with subprocess.Popen(words, stdin=terminal, stderr=subprocess.PIPE) as command:
        said = b""
        while b"Type yes" not in said:
            said += (more := command.stderr.read1())
            assert more, said
        try:
            yield command
        finally:
            os.write(keyboard, b"yes\n")
        command.communicate(timeout=60)


@pytest.mark.parametrize("later, code, left", [
    ({"name": "old", "program": "settle2"}, UNKNOWN, ["old"]),
    ({"name": "old"}, UNKNOWN, ["old"]),
    ({"name": "other"}, 0, ["other", "teller"]),
], ids=["changed", "unchanged", "another"])
def test_a_command_at_its_question_prunes_nothing_declared_later(c, declare, later, code, left):  # noqa: F811
    c.keel("apply", declare(name="old", labels={"team": "a"}), watch=0)
    with asking_apply(c, declare(), "--prune", "team=a") as command:
        c.keel("apply", declare(labels={"team": "a"}, **later), yes=True, watch=0)
    assert (command.returncode, names(c), rollouts(c)["rollouts"]) == (code, left, [])


def test_a_vm_that_no_longer_matches_is_not_pruned(c, declare):  # noqa: F811
    c.keel("apply", declare(name="old", count=2, labels={"team": "a"}), watch=0)
    with frozen_apply(c, declare(), "--prune", "team=a", at="teller") as command:
        c.keel("vm", "label", "old-1", "team=b")
    assert (command.returncode, names(c)) == (0, ["old-1", "teller"])
    late = c.call("DELETE", "/v1/vms/old-1?labels=%7B%22team%22:%22a%22%7D")
    assert (late.status, json.loads(late.body)["reason"]) == (409, "other_labels")


def test_a_vm_that_a_later_file_declares_is_not_pruned(c, declare):  # noqa: F811
    c.keel("apply", declare(name="old"), watch=0)
    with frozen_apply(c, declare(), "--prune", "name=old", at="teller") as command:
        c.keel("apply", declare(name="old"), watch=0)
    assert (command.returncode, names(c), rollouts(c)["rollouts"]) == (UNKNOWN, ["old", "teller"], [])


@pytest.mark.parametrize("aborts", [False, True])
def test_a_command_that_was_overtaken_or_aborted_creates_nothing(c, declare, aborts):  # noqa: F811
    with frozen_apply(c, declare(count=2), at="teller-1") as command:
        [record] = rollouts(c)["rollouts"]
        c.wait_until_protected("teller-1")
        c.keel("apply", abort=True) if aborts else c.keel("apply", declare(count=1), watch=0)
    assert (command.returncode, names(c)) == (UNKNOWN, ["teller-1"])
    for change in "grow?memory_mib=32", "labels?labels=%7B%7D", "concurrency?concurrency=1", "declare":
        with closing(connect(c, "h1")) as link:
            link.request("POST", f"/v1/vms/teller-1/{change}", headers={"Keel-Rollout": record["driver"]})
            assert json.load(link.getresponse())["reason"] == "overtaken"


@pytest.mark.parametrize("way", ["back", "abort", "forward"])
def test_a_program_gets_the_grace_that_was_declared_with_it(c, declare, way):  # noqa: F811
    def file(release, **keys):
        return declare(program="starter", kind="worker", args=["ignore-term", f"say={release}"], **keys)

    c.keel("apply", file(1, grace_s=0.25), watch=0)
    if way == "abort":
        with running_apply(c, file(2, grace_s=1.5), "--watch", "600"):
            c.wait_for_vm("teller", lambda vm: vm["program"]["release"] == 2)
        c.keel("apply", abort=True, yes=True)
    else:
        c.keel("apply", file(2), yes=True, watch=0)
        c.keel("apply", file(2, grace_s=1.5), watch=0)  # With no restart.
        if way == "back":
            c.keel("vm", "restart", "teller", back=True)
        else:
            c.keel("apply", file(3, grace_s=0.5), yes=True, watch=0)
    graces = re.findall(r"did not end within (\S+) s", c.keel("vm", "logs", "teller")["console"])
    assert graces[1:] == ["1.5"]


def test_a_new_files_grace_does_not_shorten_the_default(c, declare):  # noqa: F811
    def file(release, **keys):  # It saves its count of answered requests 3 s after SIGTERM.
        return declare(program="starter", kind="worker", disk=1,
                       args=["slow-term", "save-on-term", f"say={release}"], **keys)

    c.keel("apply", file(1), watch=0)
    for _ in range(5):
        c.send("teller", "count")
    c.keel("apply", file(2, grace_s=1), yes=True, watch=0)
    assert c.send("teller", "block") == "5", c.keel("vm", "logs", "teller")["console"]


def test_a_create_that_a_host_has_begun_does_not_land_after_its_command_was_overtaken(c):  # noqa: F811
    def store(*records):
        stored = rollouts(c) | {"rollouts": records}
        target = f"/v1/rollouts?as_of={stored['as_of']}"
        assert c.call("PUT", target, json.dumps(stored).encode()).status == 200

    for attempt in range(10):
        vm = f"late-{attempt}"
        store({"state": "committed", "revision": 0, "driver": vm, "digest": "", "failure": "", "vms": [],
               "others": [vm]})
        with closing(connect(c, "h1")) as link:
            link.request("PUT", f"/v1/vms/{vm}?memory_mib=16", (BUILD / "guests/settle").read_bytes(),
                         {"Keel-Rollout": vm})
            time.sleep(0.001 * 2 ** attempt)  # One of these falls between the check and the swap.
            store()
            existed = c.call("GET", f"/v1/vms/{vm}").status != 404
            assert existed or link.getresponse().status == 409


def test_a_change_is_tried_again_when_only_another_rollout_has_moved(c):  # noqa: F811
    def store(revision):
        record = {"state": "committed", "revision": 0, "driver": "mine", "digest": "", "failure": "",
                  "vms": [], "others": ["teller"]}
        body = json.dumps({"last_revision": revision, "rollouts": [record]}).encode()
        assert c.call("PUT", f"/v1/rollouts?as_of={rollouts(c)['as_of']}", body).status == 200

    c.create_vm("teller", "settle")
    store(0)
    with ThreadPoolExecutor() as pool, closing(connect(c, "h1")) as link:
        moves = pool.submit(lambda: [store(revision) for revision in range(1, 100)])
        while not moves.done():
            link.request("POST", "/v1/vms/teller/labels?labels=%7B%7D", headers={"Keel-Rollout": "mine"})
            answer = link.getresponse()
            assert (answer.read() and answer.status) == 200
        moves.result()
