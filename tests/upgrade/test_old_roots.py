"""The roots and consoles that released versions made can be grown, copied and followed."""

import pytest

from harness import BUILD, CommandFailed, wait_for
from test_logs import CHATTER, following, lines
from test_root_growth import check_disk, filer_root
from upgrade.servers import H1, H2, HOSTS
from upgrade.test_rolling import PLACES, Operator, released_build, site  # noqa: F401


def refusal(cluster, *arguments):
    try:
        cluster.keel(*arguments)
    except CommandFailed as failed:
        return failed.output
    return ""


def upgrade_together(site, build=BUILD):  # noqa: F811
    site.crash(*HOSTS)
    site.build = build
    site.start(*HOSTS)
    assert all(map(site.await_start, HOSTS))


@pytest.mark.parametrize("site", ["0.2.0", "0.3.0", "0.4.0"], indirect=True)
def test_a_released_root_grows_and_takes_copies_once_the_level_has_risen(site, tmp_path):  # noqa: F811
    c, root = site.cluster, filer_root(tmp_path / "root")
    site.keel("vm", "create", "vm", "--root", root, "--program", "/filer", "--disk", 8, *PLACES)
    c.wait_until_protected("vm")
    size = int(c.send("vm", "fill /data/full"))
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    grow, copy_out = ("vm", "grow", "vm", "--disk", "17G"), ("vm", "cp", "vm:/data/full", tmp_path)
    for command in (grow, copy_out, ("vm", "logs", "vm", "--follow")):
        assert "older_host" in refusal(c, *command)

    c.keel("host", "raise-level")
    for host in HOSTS:
        wait_for(lambda: c.call("GET", "/v1/vms/vm/file?path=/filer", via=[host], patience=30).status == 200,
                 f"{host} to learn of the level")
    c.keel(*copy_out)
    assert (tmp_path / "full").read_bytes() == b"x" * size
    copy_in = ("vm", "cp", tmp_path / "full", "vm:/data/again")
    assert "old_kernel" in refusal(c, *copy_in)
    c.keel(*grow)
    c.keel("vm", "set", "vm", kind="worker")
    c.keel("vm", "restart", "vm", program="/filer")
    c.keel(*copy_in)
    (root / "added").write_text("new")
    c.keel("vm", "restart", "vm", program="/filer", root=root, whole_root=True)
    sizes = [int(c.send("vm", f"size {path}")) for path in ("/data/full", "/data/again", "/added")]
    assert sizes == [size, size, 3]
    check_disk(c, "vm", tmp_path / "export")


def pay_and_lay_roots(site, tmp_path, builds):  # noqa: F811
    """The guest removes its first root's batch. Then it gets a partial root under each of these releases."""
    c, root = site.cluster, filer_root(tmp_path / "root")
    (root / "data/jan").write_text("alice")
    (root / "lib").mkdir()
    site.keel("vm", "create", "vm", "--root", root, "--program", "/filer", "--disk", 32, *PLACES)
    c.send("vm", "take /data/jan")
    for number, version in enumerate(builds):
        if site.build != (build := released_build(version)):
            upgrade_together(site, build)
            c.wait_until_protected("vm", timeout=120)
        (fix := tmp_path / f"fix{number}/data").mkdir(parents=True)
        (fix / str(number)).write_text("bob")
        site.keel("vm", "restart", "vm", "--root", fix.parent, "--program", "/filer")
    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    c.keel("vm", "set", "vm", kind="worker")
    return root


@pytest.mark.parametrize("later", [[], ["0.4.0"], ["0.4.0"] * 3, ["0.4.0", "0.5.0", "0.6.0"]], ids=str)
@pytest.mark.parametrize("site", ["0.3.0"], indirect=True)
def test_a_batch_that_a_listing_has_forgotten_comes_again_only_if_it_is_named(
        site, tmp_path, later):  # noqa: F811
    c, root = site.cluster, pay_and_lay_roots(site, tmp_path, ["0.3.0", *later])
    restart = ("vm", "restart", "vm", "--root", root, "--program", "/filer")
    (fix := tmp_path / "code/lib").mkdir(parents=True)
    (fix / "new").write_text("code")  # In a folder that has not changed.
    assert "the root adds /data/jan." in refusal(c, *restart)
    c.keel("vm", "restart", "vm", root=fix.parent, program="/filer")
    assert "the root adds /data/jan." in refusal(c, *restart)
    c.keel(*restart, overwrite="/data/jan")
    assert [c.send("vm", f"read {path}") for path in ("/data/jan", "/lib/new")] == ["alice", "code"]


@pytest.mark.parametrize("site, builds", [
    ("0.3.0", []), ("0.3.0", ["0.4.0"]), ("0.5.0", ["0.5.0"]), ("0.5.0", ["0.6.0"] * 3),
    ("0.6.0", ["0.6.0"] * 3)], indirect=["site"], ids=str)
def test_a_disk_that_has_surely_forgotten_nothing_takes_new_batches(site, tmp_path, builds):  # noqa: F811
    c, root = site.cluster, pay_and_lay_roots(site, tmp_path, builds)
    for month in "feb", "mar", "apr", "may":
        (root / "data" / month).write_text(month)
        c.keel("vm", "restart", "vm", root=root, program="/filer")
        assert c.send("vm", f"read /data/{month}") == month
    assert c.send("vm", "take /data/jan") != c.send("vm", "take /data/may")  # Only the second was there.


def test_a_loud_vm_runs_on_both_releases_and_can_be_followed_afterwards(site, tmp_path):  # noqa: F811
    c, seen = site.cluster, tmp_path / "seen"
    Operator(site).install(H2, BUILD)
    site.keel("vm", "create", "vm", "--program", CHATTER, *PLACES)
    for host in (H1, H2):
        c.wait_until_protected("vm")
        last = int(c.send("vm", "lines 3000"))
        c.keel("vm", "move", "vm", to=host, timeout=120)
        kept = "".join(line + "\n" for line in lines("line", last))[-65536:]
        assert site.keel("vm", "logs", "vm") == c.keel("vm", "logs", "vm")["console"] == kept

    upgrade_together(site)
    c.wait_until_protected("vm", timeout=120)
    c.keel("host", "raise-level")
    wait_for(lambda: "Keel-Cursor" in c.call("GET", "/v1/vms/vm/console").headers, "the level")
    later = "".join(line + "\n" for line in lines("line", int(c.send("vm", "lines 3000")), last + 1))
    with following(c, "vm", seen):
        wait_for(lambda: seen.read_text() == kept + later, "the whole console")
