"""Copies into a guest that still has the kernel of 0.5.0."""

import os

import pytest

from test_root_growth import filer_root
from upgrade.test_old_roots import refusal, upgrade_together
from upgrade.test_rolling import PLACES, site  # noqa: F401


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_kernel_that_could_repeat_a_copy_takes_none(site, tmp_path):  # noqa: F811
    c, root = site.cluster, filer_root(tmp_path / "root")
    site.keel("vm", "create", "vm", "--root", root, "--program", "/filer", "--disk", 8, *PLACES)
    c.wait_until_protected("vm")
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    c.keel("host", "raise-level")
    (out := tmp_path / "out").mkdir()
    (out / "batch").write_text("pay")
    assert "old_kernel" in refusal(c, "vm", "cp", out, "vm:/data")
    c.keel("vm", "set", "vm", kind="worker")
    c.keel("vm", "restart", "vm", program="/filer")
    taken = []
    for time in 1, 2:
        os.utime(out / "batch", (time, time))
        c.keel("vm", "cp", f"{out}/.", "vm:/data", request="feb")
        taken.append(c.send("vm", "take /data/batch"))
    assert taken == ["1", "0"]


@pytest.mark.parametrize("site", ["0.5.0"], indirect=True)
def test_a_request_from_before_the_upgrade_is_not_made_again(site, tmp_path):  # noqa: F811
    c, root = site.cluster, filer_root(tmp_path / "root")
    site.keel("vm", "create", "vm", "--root", root, "--program", "/filer", "--disk", 8, *PLACES)
    c.wait_until_protected("vm")
    (out := tmp_path / "out").mkdir()
    (out / "batch").write_text("pay")
    copy = ("vm", "cp", f"{out}/.", "vm:/data", "--request", "feb")
    site.keel(*copy)
    first = c.send("vm", "take /data/batch")
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    c.keel("host", "raise-level")
    c.keel("vm", "set", "vm", kind="worker")
    c.keel("vm", "restart", "vm", program="/filer")
    c.keel(*copy)
    c.keel("vm", "cp", out, "vm:/elsewhere")  # Its name is surely new.
    os.utime(out / "batch", (1, 1))
    assert "--old-copies-settled" in refusal(c, *copy)
    assert [first, c.send("vm", "take /data/batch")] == ["1", "0"]
    for later in (["mar", "--old-copies-settled"], ["apr"]):
        c.keel(*copy[:-1], *later)
        assert c.send("vm", "take /data/batch") == "1"
