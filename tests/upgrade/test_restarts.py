"""Restarts of guests that earlier releases loaded."""

import shutil

import pytest

from declarations import BETWEEN_REQUESTS, WORKER
from harness import BUILD, CommandFailed
from harness.cluster import run, wait_for
from test_apply import write_vms
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, owed, refusal
from test_restart import STARTER, keel, started
from test_restart_releases import padded
from test_rollouts import ask as visit
from upgrade.servers import Site, erase_data, released_build, write_folders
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
            for vm in VMS:
                shown = site.cluster.wait_for_vm(vm, lambda now: (now["program"] or {}).get("release"))
                assert (shown["program"]["kept"], shown["program"]["previous"]) == (False, None)
                site.keel("vm", "set", vm, *WORKER)

            (tmp_path / "vms.toml").write_text(f'[[vm]]\nname = "large"\nprogram = "{STARTER}"\ndisk = 1\n'
                                               'kind = "worker"\n')
            with pytest.raises(CommandFailed, match="--no-way-back"):
                site.keel("apply", tmp_path / "vms.toml", "--yes")

            restart("small")
            restart("large")
            with pytest.raises(CommandFailed, match="started afresh"):
                restart("same", "abort-on-block=2")
            with pytest.raises(CommandFailed, match="has no copy"):
                restart("lost", "abort-on-block=2", program=padded(tmp_path, 1))
            site.keel("vm", "restart", "lost", "--program", STARTER, "--")
            assert [ask(site, vm, "block") for vm in VMS] == ["2"] * len(VMS)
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


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_an_old_kernels_silence_is_not_taken_for_nothing_owed(tmp_path, release):
    directory, released, debtor = tmp_path / "prod", released_build(release), tmp_path / "debtor"
    write_folders(released / "bin/keel", directory)
    output(GO, "build", "-o", debtor, SOURCES / "debtor.go")
    vms = {"idle": 0, "acknowledged": 2, "forced": 2, "crashed": 2, "went-on": 2}
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            for vm, swaps in vms.items():
                site.keel("vm", "create", vm, "--program", debtor, "--http", 8080, "--timeout", 120)
                site.keel("vm", "send", vm, "", "--path", f"/post?{swaps}")
        with Site.open(directory, BUILD) as site:
            site.start_all()
            c = site.cluster
            for vm in vms:
                c.wait_until_protected(vm, timeout=120)
            started(c, "restart", "idle", program=debtor)

            assert refusal(c, "acknowledged", program=debtor) == "undeclared"
            c.keel("vm", "set", "acknowledged", *BETWEEN_REQUESTS)  # That is false of it.
            assert refusal(c, "acknowledged", program=debtor) == "old_kernel"
            acknowledge(c, "acknowledged")
            started(c, "restart", "acknowledged", program=debtor)
            assert owed(c, "idle")["swaps"] == owed(c, "acknowledged")["swaps"] == []

            # A host of 0.4.0 would ignore the hold.
            assert refusal(c, "forced", "--finish-within", 1, program=debtor) == "older_host"
            assert c.vm("forced")["state"] == "running"
            site.keel("host", "raise-level")
            assert refusal(c, "forced", "--finish-within", 1, program=debtor) == "held"
            keel(c, "vm", "send", "crashed", "", "--path", "/crash")
            for vm in ("forced", "crashed"):
                entry, = owed(c, vm)["swaps"]
                assert entry == {"id": 2, "program": "ended", "unlisted": 2, "unreported": True}

            acknowledge(c, "went-on")
            keel(c, "vm", "send", "went-on", "", "--path", "/post?3")
            assert refusal(c, "went-on", program=debtor) == "undeclared"
            assert refusal(c, "went-on", "--finish-within", 1, program=debtor) == "held"
            entry, = owed(c, "went-on")["swaps"]
            assert entry == {"id": 5, "program": "ended", "unlisted": 3, "unreported": True}
    finally:
        erase_data(directory)


def test_a_working_folder_waits_until_every_host_knows_of_it(tmp_path):
    directory, released = tmp_path / "prod", released_build("0.4.0")
    write_folders(released / "bin/keel", directory)
    (tmp_path / "root/app").mkdir(parents=True)
    shutil.copy(STARTER, tmp_path / "root/app")
    options = ["--root", tmp_path / "root", "--program", "/app/starter"]
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            site.keel("vm", "create", "old", *options, "--timeout", 120)
        with Site.open(directory, BUILD) as site:
            site.start_all()
            site.cluster.wait_until_protected("old")
            site.keel("vm", "set", "old", *WORKER)
            for command in (["create", "new"], ["restart", "old"]):
                with pytest.raises(CommandFailed, match="working folder only after"):
                    site.keel("vm", *command, *options, "--workdir", "/app")
            site.keel("host", "raise-level")
            wait_for(lambda: keel(site.cluster, "vm", "restart", "old", *options, "--workdir", "/app")
                     .returncode == 0, "the primary to learn of the level")
    finally:
        erase_data(directory)
