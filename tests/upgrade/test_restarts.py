"""Guests that release 0.2.0 loaded get SIGTERM too, though the cluster has no copy of their programs."""

import shutil
from contextlib import contextmanager

import pytest

from harness import BUILD, CommandFailed
from test_restart import STARTER
from test_restart_releases import padded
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
