"""A rollout's record and its VMs' marks: what fences a command, and what outlives one."""

import json
import signal

import pytest

from harness import wait_for
from test_apply import REFUSED, UNKNOWN, refusal
from test_rollouts import (VMS, abort, await_flaw, c, declare, is_in_the_way,  # noqa: F401
                           kill_apply_at_its_first_vm, program, running_apply, settings)


def rollouts(cluster):
    return json.loads(cluster.call("GET", "/v1/rollouts").body)


def rebuild(cluster):
    wait_for(lambda: cluster.call("POST", "/v1/lease-store/rebuild", patience=30).status == 200, "a rebuild")
    cluster.wait_until_protected("shop-1")


def test_a_frozen_command_can_do_nothing_after_an_abort(c, declare, program):  # noqa: F811
    c.keel("apply", declare(), watch=0)
    before = settings(c)
    with running_apply(c, declare("harmless"), "--watch", "2") as frozen:
        await_flaw(c, "shop-1")
        frozen.send_signal(signal.SIGSTOP)
        [record] = rollouts(c)["rollouts"]
        assert refusal(c, "apply", abort=True)[0] == REFUSED  # It asks first.
        assert abort(c) == ["shop-1"]
        # What it may have had on its way, to a VM that it had reached and to one that it had not.
        for vm in VMS[:2]:
            for call, body in (f"restart?rollout={record['revision']}", program.read_bytes()), (
                    f"rollout?revision={record['revision']}&base=1-0-0-0", b""):
                late = c.call("POST", f"/v1/vms/{vm}/{call}", body)
                assert (late.status, json.loads(late.body)["reason"]) == (409, "overtaken")
        frozen.send_signal(signal.SIGCONT)
        assert frozen.wait(60) == UNKNOWN
    assert (settings(c), rollouts(c)["rollouts"]) == (before, [])
    assert c.keel("apply", abort=True) == {"aborted": False, "returned": []}


def test_an_abort_waits_for_a_restart_that_is_under_way(c, declare):  # noqa: F811
    c.keel("apply", declare(count=1), watch=0)
    with running_apply(c, declare("starts slowly", count=1), "--watch", "600") as command:
        c.wait_for_vm("shop-1", lambda vm: vm["restarting"] == "rehearsing")
        command.send_signal(signal.SIGSTOP)
        assert abort(c) == ["shop-1"]
    vm = c.vm("shop-1")
    assert (vm["program"]["env"], vm["restarting"], vm["labels"]) == ({"FLAW": ""}, None, {})


def test_rollouts_of_other_vms_run_beside_each_other_and_end_apart(c, declare):  # noqa: F811
    c.keel("apply", declare(count=1), watch=0)
    c.keel("apply", declare(name="api", count=1), watch=0)
    kill_apply_at_its_first_vm(c, shop := declare("harmless", count=1))
    with running_apply(c, api := declare("harmless", name="api", count=1), "--watch", "600"):
        await_flaw(c, "api-1")
    assert "2 rollouts" in refusal(c, "apply", abort=True, yes=True)[1]
    assert "--abort" in refusal(c, "apply", api, yes=True, prune="name=shop-1")[1]
    assert abort(c, api) == ["api-1"]
    c.keel("apply", shop, yes=True, watch=0)
    assert [c.vm(vm)["program"]["env"]["FLAW"] for vm in ("api-1", "shop-1")] == ["", "harmless"]


def test_a_file_whose_secret_has_changed_is_another_file(c, declare):  # noqa: F811
    c.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, file := declare("harmless", count=1, secrets={"TOKEN": "new"}))
    (file.parent / "new").write_text("newer")
    assert is_in_the_way(c, file) and abort(c) == ["shop-1"]


@pytest.mark.parametrize("state", ["committed", "aborting"])
def test_a_command_that_ended_after_its_decision_is_finished_by_the_next(c, declare, state):  # noqa: F811
    c.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, file := declare("harmless", count=1))
    stored = rollouts(c)
    stored["last_revision"] += 1
    stored["rollouts"][0] |= {"state": state, "revision": stored["last_revision"], "failure": "shop-1: bad"}
    assert c.call("PUT", f"/v1/rollouts?as_of={stored['as_of']}", json.dumps(stored).encode()).status == 200
    if state == "committed":
        c.keel("apply", declare("warms up", count=1), yes=True, watch=0)
    else:
        code, message = refusal(c, "apply", file, yes=True, watch=0)
        assert code == REFUSED and "failed at shop-1: bad" in message
    vm = c.vm("shop-1")
    assert (vm["program"]["env"]["FLAW"], vm["labels"], rollouts(c)["rollouts"]) == (
        "warms up" if state == "committed" else "", {}, [])
    assert c.call("PUT", f"/v1/rollouts?as_of={stored['as_of']}", json.dumps(stored).encode()).status == 409


def test_the_way_back_and_the_fence_outlive_a_failover_and_the_lease_store(cluster, declare):  # noqa: F811
    cluster.keel("apply", declare(count=2), watch=0)
    cluster.keel("apply", declare(count=2, env={"FLAW": "", "KEY": "1"}), yes=True, watch=0)
    kill_apply_at_its_first_vm(cluster, declare("harmless", count=2))
    before = cluster.vm("shop-1")
    cluster.dev("kill", before["primary"])
    cluster.dev("restart", before["primary"])
    for vm in VMS[:2]:
        cluster.wait_until_protected(vm)
    cluster.dev("delete-records")
    rebuild(cluster)
    assert is_in_the_way(cluster, declare("warms up", count=2)) and abort(cluster) == ["shop-1"]
    after = cluster.vm("shop-1")
    assert after["program"]["env"] == {"FLAW": "", "KEY": "1"}
    assert after["rollout_fence"] > before["rollout_fence"]


@pytest.mark.parametrize("by_etcd", [True, False])
def test_a_restored_lease_store_brings_back_no_rollout_that_has_ended(
        cluster, declare, by_etcd):  # noqa: F811
    cluster.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(cluster, file := declare("harmless", count=1))
    snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
    cluster.keel("apply", file, yes=True, watch=0)
    cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=by_etcd)
    cluster.dev("restart", "lease-store")
    rebuild(cluster)
    cluster.keel("apply", declare("warms up", count=1), yes=True, watch=0)


def test_a_record_that_its_vms_have_outlived_is_void(c, declare):  # noqa: F811
    c.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, file := declare("harmless", count=1))
    old = json.dumps(rollouts(c)).encode()
    c.keel("apply", file, yes=True, watch=0)
    assert c.call("PUT", f"/v1/rollouts?as_of={rollouts(c)['as_of']}", old).status == 200
    assert c.keel("apply", abort=True) == {"aborted": False, "returned": []}
    c.keel("apply", declare("warms up", count=1), yes=True, watch=0)
    assert rollouts(c)["rollouts"] == []


def test_so_is_one_of_a_rollout_that_has_gone_back(c, declare):  # noqa: F811
    c.keel("apply", declare(count=1), watch=0)
    kill_apply_at_its_first_vm(c, declare("harmless", count=1))
    [record] = rollouts(c)["rollouts"]
    assert abort(c) == ["shop-1"]
    # As it was just before it was erased.
    stored = rollouts(c)
    stored["rollouts"] = [record | {"state": "aborting", "revision": stored["last_revision"]}]
    assert c.call("PUT", f"/v1/rollouts?as_of={stored['as_of']}", json.dumps(stored).encode()).status == 200
    c.keel("apply", declare("warms up", count=1), yes=True, watch=0)
