"""A program whose memory runs out inside a system call ends as one that is killed."""

import shutil

from test_restart import STARTER, keel, started


def test_no_robust_mutex_stays_locked(shared_cluster, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    started(shared_cluster, "create", "locks", "--root", tmp_path, "--disk", 32, "--", "lock", program="/app")
    shared_cluster.call("PUT", "/v1/vms/locks/inbox/desk/1", b"do outgrow=read")
    assert "ran out of memory" in keel(shared_cluster, "vm", "logs", "locks").stdout
    started(shared_cluster, "restart", "locks", "--up-after", 0, program="/app")
    assert shared_cluster.send("locks", "count") == "1"
