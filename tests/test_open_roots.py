"""Known issues of roots."""

from open_bugs import open_bug
from test_root_growth import filer_root


@open_bug("going back keeps the later release's file if the guest has changed it")
def test_going_back_returns_a_file_whose_successor_was_changed(steady_cluster, tmp_path):
    c, root = steady_cluster, filer_root(tmp_path / "root")
    (root / "fees").write_text("1")
    c.keel("vm", "create", "vm", root=root, program="/filer", memory=16, disk=64, kind="worker")
    (root / "fees").write_text("100")
    c.keel("vm", "restart", "vm", root=root, program="/filer")
    (tmp_path / "fees").write_text("101")
    c.keel("vm", "cp", tmp_path / "fees", "vm:/")
    c.keel("vm", "restart", "vm", back=True)
    assert c.send("vm", "read /fees") == "1"
