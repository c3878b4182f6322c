"""Restarts of guests that earlier releases loaded."""

import shutil

import pytest

from declarations import BETWEEN_REQUESTS, WORKER
from harness import BUILD, CommandFailed
from harness.cluster import run
from test_apply import write_vms
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, owed, refusal
from test_restart import keel, started
from test_restart_releases import padded
from test_rollouts import ask as visit
from upgrade import veteran
from upgrade.servers import released_build
from upgrade.stored import after, guest, on_demand
from upgrade.test_upgrade import ask

# A setting gives a guest the larger of the two kernels.
VMS = {"small": [], "large": ["--restart", "on-failure"], "same": [], "lost": []}
DEBTORS = {"idle": 0, "acknowledged": 2, "forced": 2, "crashed": 2, "went-on": 2}


def savers(site, folder):
    for vm, options in VMS.items():
        site.keel("vm", "create", vm, "--program", guest(folder, "starter"), "--disk", 1, "--timeout", 120,
                  *options, "--", "save-on-term")
        assert ask(site, vm, "count") == "1"


@after(savers, "0.2.0")
def test_a_restart_loses_no_write_of_a_released_guest(lifted, tmp_path):
    site, starter = lifted, guest(tmp_path, "starter")

    def restart(vm, *arguments, program=starter):
        assert ask(site, vm, "count") == "2"
        site.keel("vm", "restart", vm, "--program", program, "--", *arguments)
    for vm in VMS:
        shown = site.cluster.wait_for_vm(vm, lambda now: (now["program"] or {}).get("release"))
        assert (shown["program"]["kept"], shown["program"]["previous"]) == (False, None)
        site.keel("vm", "set", vm, *WORKER)

    with pytest.raises(CommandFailed, match="--no-way-back"):
        site.keel("apply", write_vms(tmp_path, name="large", program=str(starter), disk=1, kind="worker"),
                  "--yes")

    restart("small")
    restart("large")
    with pytest.raises(CommandFailed, match="started afresh"):
        restart("same", "abort-on-block=2")
    with pytest.raises(CommandFailed, match="has no copy"):
        restart("lost", "abort-on-block=2", program=padded(tmp_path, 1))
    site.keel("vm", "restart", "lost", "--program", starter, "--")
    assert [ask(site, vm, "block") for vm in VMS] == ["2"] * len(VMS)


def apply_fee(site, folder, build, batch, **keys):
    (folder / "root/app/fee").write_text(batch)
    file = write_vms(folder, name="shop", root="root", program="/app/shop", http=8080, disk=64, **keys)
    run(build / "bin/keel", "--profile", site.cluster.profile, "apply", file, "--yes", "--watch", 0)


def paid_fee(site, folder):
    (folder / "root/app").mkdir(parents=True)
    shutil.copy(guest(folder, "veteran"), folder / "root/app/shop")
    for batch in "12":
        apply_fee(site, folder, site.build, batch)
        assert visit(site.cluster, "shop", "/fee") == batch
    visit(site.cluster, "shop", "/remove")
    site.keel("vm", "restart", "shop", "--back")


@after(paid_fee, "0.3.0")
def test_a_batch_does_not_come_again_through_what_release_0_3_0_did(lifted, tmp_path):
    apply_fee(lifted, tmp_path, BUILD, "2")
    assert visit(lifted.cluster, "shop", "/fee") == ""


@on_demand
@after(paid_fee, "0.3.0")
def test_a_batch_does_not_come_again_through_what_the_command_of_0_3_0_asks(lifted, tmp_path):
    def apply(**keys):
        apply_fee(lifted, tmp_path, released_build("0.3.0"), "3", overwrite=["/app/fee"], **keys)
        return visit(lifted.cluster, "shop").split()[0]

    apply_fee(lifted, tmp_path, BUILD, "2")
    output(GO, "build", "-o", tmp_path / "flawed", SOURCES / "flawed.go")
    shutil.move(tmp_path / "flawed", tmp_path / "root/app/shop")
    assert apply() == "fee=3"
    visit(lifted.cluster, "shop", "/write?paid")
    assert apply(env={"KEY": "1"}) == "fee=paid"
    with pytest.raises(CommandFailed, match="too old"):
        apply(env={"KEY": "2"}, whole_root=True)
    assert visit(lifted.cluster, "shop") == "fee=paid TOKEN= KEY=1"


def debtors(site, folder):
    for vm, swaps in DEBTORS.items():
        veteran.create(site, folder, vm).ask(f"/post?{swaps}")


@after(debtors, "0.3.0", "0.4.0")
def test_an_old_kernels_silence_is_not_taken_for_nothing_owed(lifted, tmp_path):
    c, debtor = lifted.cluster, guest(tmp_path, "veteran")
    started(c, "restart", "idle", program=debtor)

    assert refusal(c, "acknowledged", program=debtor) == "undeclared"
    c.keel("vm", "set", "acknowledged", *BETWEEN_REQUESTS)  # That is false of it.
    assert refusal(c, "acknowledged", program=debtor) == "old_kernel"
    acknowledge(c, "acknowledged")
    started(c, "restart", "acknowledged", program=debtor)
    assert owed(c, "idle")["swaps"] == owed(c, "acknowledged")["swaps"] == []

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
