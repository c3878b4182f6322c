"""What going back says of the files that the guest has written."""

from test_restart import keel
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
