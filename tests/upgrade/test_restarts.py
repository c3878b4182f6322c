"""Guests that release 0.2.0 loaded get SIGTERM too, though the cluster has no copy of their programs."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.cluster import run
from test_apply import write_vms
from test_languages import GO, SOURCES, output
from test_restart import STARTER
from test_restart_releases import padded
from test_rollouts import ask as visit
from upgrade.servers import Site, erase_data, released_build, write_folders
from upgrade.test_rolling import exported_file
from upgrade.test_upgrade import ask

# A setting gives a guest the larger of the two kernels.
VMS = {"small": [], "large": ["--restart", "on-failure"], "same": [], "lost": []}


def test_a_restart_loses_no_write_of_a_released_guest(tmp_path):
    directory, released = tmp_path / "prod", released_build("0.2.0")
    write_folders(released / "bin/keel", directory)
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            for vm, options in VMS.items():
                site.keel("vm", "create", vm, "--program", STARTER, "--disk", 1, "--timeout", 120, *options,
                          "--", "save-on-term")
                assert ask(site, vm, "count") == "1"
        numbers = site.cluster.numbers
        with Site.open(directory, BUILD) as site:
            site.cluster.numbers = numbers
            site.start_all()

            def restart(vm, *arguments, program=STARTER):
                assert ask(site, vm, "count") == "2"
                site.keel("vm", "restart", vm, "--program", program, "--", *arguments)
            restart("small")
            with pytest.raises(CommandFailed, match="raise-level"):
                site.keel("vm", "restart", "small", "--back")
            site.keel("host", "raise-level")
            for vm in VMS:
                shown = site.cluster.wait_for_vm(vm, lambda now: (now["program"] or {}).get("release"))
                assert (shown["program"]["kept"], shown["program"]["previous"]) == (False, None)

            (tmp_path / "vms.toml").write_text(f'[[vm]]\nname = "large"\nprogram = "{STARTER}"\ndisk = 1\n')
            with pytest.raises(CommandFailed, match="--no-way-back"):
                site.keel("apply", tmp_path / "vms.toml", "--yes")

            restart("large")
            with pytest.raises(CommandFailed, match="started afresh"):
                restart("same", "abort-on-block=2")
            with pytest.raises(CommandFailed, match="has no copy"):
                restart("lost", "abort-on-block=2", program=padded(tmp_path, 1))
            site.keel("vm", "restart", "lost", "--program", STARTER, "--")
            assert [ask(site, vm, "block") for vm in VMS] == ["2"] * len(VMS)
    finally:
        erase_data(directory)


@pytest.mark.parametrize("then", ["nothing", "raise", "raise and restart"])
def test_apply_notices_a_root_that_a_released_host_has_laid(tmp_path, then):
    directory, released = tmp_path / "prod", released_build("0.2.0")
    write_folders(released / "bin/keel", directory)
    for root in ("declared", "other"):
        (tmp_path / root).mkdir()
        shutil.copy(STARTER, tmp_path / root / "app")
        (tmp_path / root / "version").write_text(root)
    vms = tmp_path / "vms.toml"
    vms.write_text('[[vm]]\nname = "vm"\nroot = "declared"\nprogram = "/app"\ndisk = 32\n')

    @contextmanager
    def running(build):
        with Site.open(directory, build) as site:
            site.start_all()
            yield site

    def apply(site):
        site.keel("apply", vms, "--yes", "--watch", 0, "--no-way-back")
        return exported_file(site.cluster, "vm", "/version", tmp_path / "files")
    try:
        with running(released):  # Which keeps the cluster at level 4.
            pass
        with running(BUILD) as site:
            assert apply(site) == "declared"
        with running(released) as site:
            site.cluster.wait_until_protected("vm", timeout=120)
            site.keel("vm", "restart", "vm", "--program", "/app", "--root", tmp_path / "other")
        with running(BUILD) as site:
            site.cluster.wait_until_protected("vm", timeout=120)
            if then != "nothing":
                site.keel("host", "raise-level")
                site.cluster.wait_for_vm("vm", lambda now: (now["program"] or {}).get("release"))
            if then == "raise and restart":  # Which records a release that has the old name for its files.
                site.keel("vm", "restart", "vm", "--program", "/app")
            assert apply(site) == "declared"
            assert (site.cluster.vm("vm")["program"]["root"] is None) == (then == "nothing")
    finally:
        erase_data(directory)


def test_a_batch_does_not_come_again_through_what_release_0_3_0_did_or_asks(tmp_path):
    directory, released = tmp_path / "prod", released_build("0.3.0")
    write_folders(released / "bin/keel", directory)
    (tmp_path / "root/app").mkdir(parents=True)
    output(GO, "build", "-o", tmp_path / "root/app/shop", SOURCES / "flawed.go")

    def apply(build, batch, **keys):
        (tmp_path / "root/app/fee").write_text(batch)
        file = write_vms(tmp_path, name="shop", root="root", program="/app/shop", http=8080, disk=64, **keys)
        run(build / "bin/keel", "--profile", site.cluster.profile, "apply", file, "--yes", "--watch", 0)
        return visit(site.cluster, "shop").split()[0]
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            assert [apply(released, batch) for batch in "12"] == ["fee=1", "fee=2"]
            visit(site.cluster, "shop", "/remove")
            site.keel("vm", "restart", "shop", "--back")
        numbers = site.cluster.numbers
        with Site.open(directory, BUILD) as site:
            site.cluster.numbers = numbers
            site.start_all()
            site.cluster.wait_until_protected("shop", timeout=120)
            assert apply(BUILD, "2") == "fee="

            standing = {"overwrite": ["/app/fee"]}
            assert apply(released, "3", **standing) == "fee=3"
            visit(site.cluster, "shop", "/write?paid")
            assert apply(released, "3", env={"KEY": "1"}, **standing) == "fee=paid"
            with pytest.raises(CommandFailed, match="too old"):
                apply(released, "3", env={"KEY": "2"}, whole_root=True, **standing)
            assert visit(site.cluster, "shop") == "fee=paid TOKEN= KEY=1"
    finally:
        erase_data(directory)


@contextmanager
def below_level_5(tmp_path):
    directory, released = tmp_path / "prod", released_build("0.2.0")
    write_folders(released / "bin/keel", directory)
    try:
        with Site.open(directory, released) as site:
            site.start_all()
        with Site.open(directory, BUILD) as site:
            site.start_all()
            yield site
    finally:
        erase_data(directory)


def test_a_crash_does_not_make_one_restart_start_its_program_twice(tmp_path):
    with below_level_5(tmp_path) as site, ThreadPoolExecutor() as pool:
        site.keel("vm", "create", "vm", "--program", STARTER, "--timeout", 120)
        restart = pool.submit(site.keel, "vm", "restart", "vm", "--program", STARTER, "--", "swap=batch",
                              "sleep=3000")
        wait_for(lambda: any(one["kind"] == "applied" for one in site.cluster.audit()), "the batch", 60)
        primary = site.cluster.vm("vm")["primary"]
        site.crash(primary)
        restart.result()
        assert ask(site, "vm", "count") == "1"
        site.start(primary)
        assert site.cluster.wait_until_protected("vm", timeout=120)["swaps_issued"] == 1


def test_a_later_holder_knows_that_the_old_program_was_told_to_end(tmp_path):
    with below_level_5(tmp_path) as site, ThreadPoolExecutor() as pool:
        site.keel("vm", "create", "vm", "--program", STARTER, "--disk", 1, "--restart", "always", "--timeout",
                  120, "--", "swap=batch", "save-on-term", "slow-term")
        restart = pool.submit(site.keel, "vm", "restart", "vm", "--program", STARTER, "--", "sleep=4000")
        wait_for(lambda: "ending" in site.keel("vm", "logs", "vm"), "SIGTERM", 60)
        seen = site.cluster.vm("vm")
        site.crash(seen["primary"])
        restart.result()
        site.start(seen["primary"])
        assert site.cluster.wait_until_protected("vm", timeout=120)["swaps_issued"] == 1


def test_a_failed_restart_of_an_ended_program_leaves_its_own_files(tmp_path):
    for root in ("old", "new"):
        (tmp_path / root).mkdir()
        shutil.copy(STARTER, tmp_path / root / "app")
        (tmp_path / root / "version").write_text(root)
    with below_level_5(tmp_path) as site:
        site.keel("vm", "create", "vm", "--root", tmp_path / "old", "--program", "/app", "--disk", 32,
                  "--timeout", 120, "--", "exit=0")
        with pytest.raises(CommandFailed, match="keeps its old program"):
            site.keel("vm", "restart", "vm", "--root", tmp_path / "new", "--program", "/app", "--http", 8080,
                      "--up-after", 0)
        assert exported_file(site.cluster, "vm", "/version", tmp_path / "files") == "old"


def test_no_checkpoint_has_half_a_switch(tmp_path):
    """An export is a checkpoint, so it has what a host of 0.2.0 could be left with."""
    root, count = tmp_path / "root", 1500
    (root / "lib").mkdir(parents=True)
    shutil.copy(STARTER, root / "app")

    def release(verb, *options):
        for n in range(count):
            (root / f"lib/{n}").write_text(verb)
        site.keel("vm", verb, "vm", "--root", root, "--program", "/app", "--timeout", 120, *options)
    with below_level_5(tmp_path) as site, ThreadPoolExecutor() as pool:
        release("create", "--disk", 64)
        restart = pool.submit(release, "restart")
        while not restart.done():
            site.keel("vm", "export", "vm", tmp_path / "export")
            listing = run("/sbin/debugfs", "-R", "ls -p /lib", tmp_path / "export/disk.img")
            assert listing.count("/100644/") == count
            shutil.rmtree(tmp_path / "export")
        restart.result()
