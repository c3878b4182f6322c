"""A program whose memory runs out inside a system call ends as one that is killed."""

import shutil

import pytest

from declarations import WORKER
from test_restart import STARTER, keel, started


@pytest.mark.parametrize("name, step", [("locks", "outgrow=read"), ("piped", "fill-pipes")])
def test_no_robust_mutex_stays_locked(steady_cluster, tmp_path, name, step):
    shutil.copy(STARTER, tmp_path / "app")
    started(steady_cluster, "create", name, "--root", tmp_path, "--disk", 32, *WORKER, "--", "lock",
            program="/app")
    steady_cluster.call("PUT", f"/v1/vms/{name}/inbox/desk/1", f"do {step}".encode())
    assert "ran out of memory" in keel(steady_cluster, "vm", "logs", name).stdout
    started(steady_cluster, "restart", name, "--up-after", 0, program="/app")
    assert steady_cluster.send(name, "count") == "1"
