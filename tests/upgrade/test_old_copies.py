"""Copies into a guest that still has the kernel of 0.5.0."""

import os

from upgrade.servers import PLACES
from upgrade.stored import after
from upgrade.test_old_roots import filer_root, refusal


def copy(folder):
    return "vm", "cp", f"{folder}/out/.", "vm:/data", "--request", "feb"


def filer(site, folder, copied):
    site.keel("vm", "create", "vm", "--root", filer_root(folder), "--program", "/filer", "--disk", 8, *PLACES)
    site.cluster.wait_until_protected("vm")
    (folder / "out").mkdir()
    (folder / "out/batch").write_text("pay")
    os.utime(folder / "out/batch", (5, 5))
    os.utime(folder / "out", (5, 5))
    if copied:
        site.keel(*copy(folder))
        assert site.cluster.send("vm", "take /data/batch") == "1"


@after(filer, ("0.5.0", False))
def test_a_kernel_that_could_repeat_a_copy_takes_none(upgraded, tmp_path):
    c, out = upgraded.cluster, tmp_path / "out"
    assert "old_kernel" in refusal(c, "vm", "cp", out, "vm:/data")
    c.keel("vm", "set", "vm", kind="worker")
    c.keel("vm", "restart", "vm", program="/filer")
    taken = []
    for time in 1, 2:
        os.utime(out / "batch", (time, time))
        c.keel(*copy(tmp_path))
        taken.append(c.send("vm", "take /data/batch"))
    assert taken == ["1", "0"]


@after(filer, ("0.5.0", True))
def test_a_request_from_before_the_upgrade_is_not_made_again(upgraded, tmp_path):
    c, out = upgraded.cluster, tmp_path / "out"
    c.keel("vm", "set", "vm", kind="worker")
    c.keel("vm", "restart", "vm", program="/filer")
    c.keel(*copy(tmp_path))
    c.keel("vm", "cp", out, "vm:/elsewhere")  # Its name is surely new.
    os.utime(out / "batch", (1, 1))
    assert "--old-copies-settled" in refusal(c, *copy(tmp_path))
    assert c.send("vm", "take /data/batch") == "0"
    for later in (["mar", "--old-copies-settled"], ["apr"]):
        c.keel(*copy(tmp_path)[:-1], *later)
        assert c.send("vm", "take /data/batch") == "1"
