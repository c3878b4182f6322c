"""What going back says of the files that the guest has written."""

from harness import wait_for
from test_apply import write_vms
from test_restart import keel
from test_rollouts import running_apply
from test_root_growth import filer_root


def go_back_from_changed_fees(c, tmp_path):
    root = filer_root(tmp_path / "root")
    (root / "fees").write_text("1")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=16, disk=64, kind="worker")
    (root / "fees").write_text("100")
    c.keel("vm", "restart", "vm", root=root, program="/filer")
    (tmp_path / "fees").write_text("101")
    c.keel("vm", "cp", tmp_path / "fees", "vm:/")
    return keel(c, "vm", "restart", "vm", "--back")


def test_going_back_fails_and_names_a_file_that_did_not_return(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    done = go_back_from_changed_fees(c, tmp_path)
    assert done.returncode == 1 and "/fees" in done.stderr
    (tmp_path / "root/fees").write_text("1")
    c.keel("vm", "restart", "vm", root=tmp_path / "root", program="/filer", overwrite="/fees")
    assert c.send("vm", "read /fees") == "1"


def test_so_does_a_rollout_that_goes_back(steady_cluster, tmp_path):
    c, root = steady_cluster, filer_root(tmp_path / "root")
    file = write_vms(tmp_path, name="vm", root=str(root), program="/filer", memory=16, disk=64, kind="worker")
    (root / "fees").write_text("1")
    c.keel("apply", file, watch=0)
    (root / "fees").write_text("100")
    with running_apply(c, file, "--watch", "600"):
        wait_for(lambda: c.send("vm", "read /fees") == "100", "the new release")
    (tmp_path / "fees").write_text("101")
    c.keel("vm", "cp", tmp_path / "fees", "vm:/")
    done = keel(c, "apply", "--abort", "--yes")
    assert done.returncode == 1 and "/fees" in done.stderr
