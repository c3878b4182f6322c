"""What operators see of a VM that is halted for a fault in its state.

No input is known to cause one, so the fault is put in the VM's record here. The simulator's scenarios
(bad_state_test.cc) plant real ones.
"""

import base64
import json
import subprocess

import pytest
from test_import_repeats import REFUSED, Site

from harness import CommandFailed
from harness.etcd_chaos.history import History


def halt(cluster, name):
    etcdctl, key = History(cluster).etcdctl, f"/keel/vms/{name}"
    [entry] = json.loads(subprocess.check_output([*etcdctl, "get", key]))["kvs"]
    record = json.loads(base64.b64decode(entry["value"]))
    record["goal"]["fault"] = "a planted fault"
    subprocess.run([*etcdctl, "put", key, json.dumps(record)], check=True, capture_output=True)
    cluster.dev("kill", record["holder"], only_daemon=True)
    cluster.dev("restart", record["holder"])
    return cluster.wait_for_vm(name, lambda vm: vm["state"] == "halted" and vm["protected"])


def test_a_copy_does_not_take_the_halt_for_an_end_and_a_start_clears_it(cluster, tmp_path):
    site = Site(cluster, tmp_path, "keel-bank")
    site.keel("vm", "export", "original", site.export)
    reason = halt(cluster, "original")["reason"]
    assert "a planted fault" in reason and "keel vm start original" in reason
    with pytest.raises(TimeoutError):
        site.put("original", 2, timeout=1)

    site.keel("vm", "import", "copy", site.export)
    assert site.is_held("copy", "2-") and not site.risk("copy")["fenced"]

    assert site.keel("vm", "start", "original")["state"] == "running"
    assert site.original_goes_on(1, 2)


def test_only_a_delete_that_accepts_the_loss_removes_it(cluster):
    cluster.create_vm("teller")
    halt(cluster, "teller")
    with pytest.raises(CommandFailed) as refused:
        cluster.keel("vm", "delete", "teller")
    assert refused.value.code == REFUSED and "--accept-loss" in refused.value.message
    cluster.keel("vm", "delete", "teller", accept_loss=True)
    assert cluster.keel("vm", "list")["vms"] == []
