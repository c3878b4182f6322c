"""Calls whose records a holder of 0.5.0 has written, which do not say whether they had an effect."""

import pytest

from https_receiver import BREAK, Receiver, response
from test_gateway import program  # noqa: F401
from test_owed_swaps import acknowledge, owed
from upgrade import veteran
from upgrade.servers import H1, H2, H3, H4, released_build
from upgrade.stored import after
from upgrade.test_rolling import Operator
from upgrade.veteran import KEYED, Veteran, place

NEWER, OLDER = H1, H2


def outlets(bank):
    return bank.table("plain") + bank.table("keyed", KEYED) + '[outlets.shop]\nkind = "vm"\nvm = "shop"\n'


def calls_without_effects(site, folder):
    """One VM for each test."""
    c = site.cluster

    def create(name):
        return veteran.create(site, folder, name, "--outlet=plain", "--outlet=keyed", "--outlet=shop",
                              "--restart", "always", "--reconciles", "--hosts", f"{OLDER},{H3},{NEWER}")

    def crash_after_the_status(vm, path):
        vm.call_and_leave(path, "k", reads=5)
        c.wait_for_vm(vm.name, lambda shown: shown["open_calls"] == 0)
        vm.crash()

    def move(vm, host):
        c.wait_until_protected(vm.name, timeout=120)
        site.keel("vm", "move", vm.name, "--to", host, "--timeout", 100)

    site.stop(H4)  # It would stand in for a restarting host, and what it then deletes does not compress.
    with Receiver(c, folder) as bank:
        site.configure(outlets(bank))
        crash_after_the_status(create("unsent"), "/shop/?tag=pay")
        for outlet in ("plain", "keyed"):
            failing = place(bank, outlet, outlet, response(503))
            crash_after_the_status(create(outlet), failing.path)
            assert len(failing.arrivals) == 1

        # A host of 0.6.0 writes an effect, and one of 0.5.0 then writes the record again.
        vm = create("resolved")
        site.stop(NEWER)
        site.installed[NEWER] = released_build("0.6.0")
        Operator(site).start(NEWER)
        move(vm, NEWER)
        vm.call_and_leave(place(bank, "plain", "broken", BREAK).path, "k")
        [call] = vm.await_doubt()
        resolve(c, vm, call, NEWER)
        move(vm, OLDER)
        site.keel("vm", "restart", vm.name, "--program", folder / "guests/veteran")


def resolve(c, vm, call, host):
    target = f"/v1/vms/{vm.name}/calls?resolve={call['id']}&as=not-sent&without_proof=true"
    assert c.call("POST", target, via=[host], patience=30).status == 200


pytestmark = after(calls_without_effects, "0.5.0")


@pytest.fixture
def bank(crashed, tmp_path):
    with Receiver(crashed.cluster, tmp_path) as started:
        crashed.configure(outlets(started))
        crashed.start_all()
        for vm in ("unsent", "plain", "keyed", "resolved"):
            crashed.cluster.wait_until_protected(vm, timeout=120)
        yield started


def test_a_call_that_was_not_sent_is_sent_by_its_retry(bank, program):  # noqa: F811
    c = bank.cluster
    c.keel("vm", "create", "shop", "--program", program, "--http", 8080)
    acknowledge(c, "unsent")
    assert Veteran(c, "unsent").call("/shop/?tag=pay", "k") == (200,)


def test_a_stored_5xx_is_no_outcome(bank):
    for outlet in ("plain", "keyed"):
        c, vm, again = bank.cluster, Veteran(bank.cluster, outlet), place(bank, outlet, outlet)
        acknowledge(c, vm.name)
        assert [vm.call(again.path, "k") for _ in range(2)] == [(504, "in-doubt")] * 2
        [call] = vm.calls()
        assert (call["state"], call["status"], len(again.arrivals)) == ("in_doubt", 503, 0)
        resolve(c, vm, call, H1)
        assert (vm.call(again.path, "k"), len(again.arrivals)) == ((201,), 1)


def test_a_call_that_was_resolved_as_not_sent_stays_refused(bank):
    assert [each["outcome"] for each in owed(bank.cluster, "resolved")["swaps"]] == ["refused"]
