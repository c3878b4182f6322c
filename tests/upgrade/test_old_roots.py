"""The roots and consoles that released versions made can be grown, copied and followed."""

import shutil

import pytest

from harness import CommandFailed, wait_for
from test_logs import following, lines
from test_root_growth import check_disk
from upgrade.servers import H1, PLACES, released_build
from upgrade.stored import OLDEST_ROLLING, Past, after, guest, upgrade_together


def refusal(cluster, *arguments):
    try:
        cluster.keel(*arguments)
    except CommandFailed as failed:
        return failed.output
    return ""


def filer_root(folder):
    (folder / "root/data").mkdir(parents=True)
    shutil.copy(guest(folder, "filer"), folder / "root")
    return folder / "root"


def full_disk(site, folder):
    site.keel("vm", "create", "vm", "--root", filer_root(folder), "--program", "/filer", "--disk", 8, *PLACES)
    return int(site.cluster.send("vm", "fill /data/full"))


@after(full_disk, "0.2.0", "0.3.0", "0.4.0")
def test_a_released_root_grows_and_takes_copies(lifted, tmp_path):
    c, root, size = lifted.cluster, tmp_path / "root", lifted.notes
    c.keel("vm", "cp", "vm:/data/full", tmp_path)
    assert (tmp_path / "full").read_bytes() == b"x" * size
    copy_in = ("vm", "cp", tmp_path / "full", "vm:/data/again")
    assert "old_kernel" in refusal(c, *copy_in)
    c.keel("vm", "grow", "vm", "--disk", "17G")
    c.keel("vm", "set", "vm", kind="worker")
    c.keel("vm", "restart", "vm", program="/filer")
    c.keel(*copy_in)
    (root / "added").write_text("new")
    c.keel("vm", "restart", "vm", program="/filer", root=root, whole_root=True)
    sizes = [int(c.send("vm", f"size {path}")) for path in ("/data/full", "/data/again", "/added")]
    assert sizes == [size, size, 3]
    check_disk(c, "vm", tmp_path / "export")


def lay_roots(site, folder, releases):
    """A partial one under each of these releases."""
    for version in releases:
        if site.build != (build := released_build(version)):
            upgrade_together(site, build)
            site.cluster.wait_until_protected("vm", timeout=120)
        number = len(list(folder.glob("fix*")))
        (fix := folder / f"fix{number}/data").mkdir(parents=True)
        (fix / str(number)).write_text("bob")
        site.keel("vm", "restart", "vm", "--root", fix.parent, "--program", "/filer")


def roots(site, folder, *releases):
    """The guest removes its first root's batch, and then gets other roots."""
    root = filer_root(folder)
    (root / "data/jan").write_text("alice")
    (root / "lib").mkdir()
    site.keel("vm", "create", "vm", "--root", root, "--program", "/filer", "--disk", 32, *PLACES)
    site.cluster.send("vm", "take /data/jan")
    lay_roots(site, folder, releases)


def lift(site, folder, roots_of_last_release):
    if roots_of_last_release:
        site.build = released_build(OLDEST_ROLLING)
        site.start_all()
        site.cluster.wait_until_protected("vm", timeout=120)
        lay_roots(site, folder, [OLDEST_ROLLING] * roots_of_last_release)
        upgrade_together(site)
    else:
        site.start_all()
    site.cluster.wait_until_protected("vm", timeout=120)
    site.cluster.keel("vm", "set", "vm", kind="worker")


def after_roots(*cases):
    """Each is the release that made the VM, and those that laid further roots."""
    def split(first, *later):
        stored = tuple(release for release in later if release != OLDEST_ROLLING)
        return Past(roots, first, stored), len(later) - len(stored)
    return pytest.mark.parametrize("past, later", [split(*case) for case in cases], ids=map("-".join, cases))


@after_roots(*(("0.3.0", "0.3.0", *later)
               for later in ([], ["0.4.0"], ["0.4.0"] * 3, ["0.4.0", "0.5.0", "0.6.0"])))
def test_a_batch_that_a_listing_has_forgotten_comes_again_only_if_it_is_named(crashed, later, tmp_path):
    c, root = crashed.cluster, tmp_path / "root"
    lift(crashed, tmp_path, later)
    restart = ("vm", "restart", "vm", "--root", root, "--program", "/filer")
    (fix := tmp_path / "code/lib").mkdir(parents=True)
    (fix / "new").write_text("code")  # In a folder that has not changed.
    assert "the root adds /data/jan." in refusal(c, *restart)
    c.keel("vm", "restart", "vm", root=fix.parent, program="/filer")
    assert "the root adds /data/jan." in refusal(c, *restart)
    c.keel(*restart, overwrite="/data/jan")
    assert [c.send("vm", f"read {path}") for path in ("/data/jan", "/lib/new")] == ["alice", "code"]


@after_roots(("0.3.0",), ("0.3.0", "0.4.0"), ("0.5.0", "0.5.0"), ("0.5.0", *["0.6.0"] * 3), ("0.6.0",) * 4)
def test_a_disk_that_has_surely_forgotten_nothing_takes_new_batches(crashed, later, tmp_path):
    c, root = crashed.cluster, tmp_path / "root"
    lift(crashed, tmp_path, later)
    for month in "feb", "mar", "apr", "may":
        (root / "data" / month).write_text(month)
        c.keel("vm", "restart", "vm", root=root, program="/filer")
        assert c.send("vm", f"read /data/{month}") == month
    assert c.send("vm", "take /data/jan") != c.send("vm", "take /data/may")  # Only the second was there.


def loud(site, folder):
    site.keel("vm", "create", "vm", "--program", guest(folder, "chatter"), *PLACES)
    assert site.cluster.send("vm", "lines 3000") == "3000"


@after(loud, "0.4.0")
def test_a_loud_vms_console_is_kept_and_can_be_followed(lifted, tmp_path):
    c, seen = lifted.cluster, tmp_path / "seen"
    kept = "".join(line + "\n" for line in lines("line", 3000))[-65536:]
    assert c.keel("vm", "logs", "vm")["console"] == kept
    later = "".join(line + "\n" for line in lines("line", int(c.send("vm", "lines 3000")), 3001))
    c.keel("vm", "move", "vm", to=H1, timeout=120)
    with following(c, "vm", seen):
        wait_for(lambda: seen.read_text() == kept + later, "the whole console")
