"""Calls whose records a holder of 0.5.0 has written, which do not say whether they had an effect."""

import json

import pytest

import test_gateway
import test_http_outlets
from harness import BUILD, wait_for
from https_receiver import BREAK, Receiver, response
from test_http_outlets import Relay
from test_owed_swaps import acknowledge, owed
from upgrade.servers import H1, H2, H3, HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_rolling import Operator

shop_program, relay_program = test_gateway.program, test_http_outlets.program
NEW, OLD = H1, H2


@pytest.fixture
def relay(tmp_path, relay_program):
    """It runs on OLD, and only NEW has been upgraded."""
    old, folder = released_build("0.5.0"), tmp_path / "site"
    write_folders(old / "bin/keel", folder)
    with Site.open(folder, old) as site, Receiver(site.cluster, tmp_path) as bank:
        tables = (bank.table("plain") + '[outlets.shop]\nkind = "vm"\nvm = "shop"\n'
                  + bank.table("keyed", 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400'))
        for host in HOSTS:
            settings = site.folder(host) / "keeld.toml"
            settings.write_text(settings.read_text() + tables)
        site.start_all()
        site.stop(NEW)
        site.installed[NEW] = BUILD
        Operator(site).start(NEW)
        outlets = [word for name in ("plain", "keyed", "shop") for word in ("--outlet", name)]
        yield site.cluster, Relay(site.cluster, relay_program, *outlets, "--restart", "always",
                                  "--reconciles", "--hosts", f"{OLD},{H3},{NEW}", receiver=bank)
    erase_data(folder)


def move(c, vm, host):
    c.wait_until_protected(vm.name, timeout=120)
    c.keel("vm", "move", vm.name, to=host, timeout=100)


def crash_after_the_status(c, vm, path):
    request = f"POST /swaps{path} HTTP/1.1\r\nIdempotency-Key: k\r\nContent-Length: 3\r\n\r\npay"
    vm.json(json.dumps({"raw": True, "keep": True, "reads": 5, "body": request}).encode())
    vm.await_answers()
    vm.put(b'{"exit": 3}')
    c.wait_for_vm(vm.name, lambda shown: shown["program"]["restarts"] == 1)


def test_a_call_that_was_not_sent_is_sent_by_its_retry(relay, shop_program):
    c, vm = relay
    crash_after_the_status(c, vm, "/shop/?tag=pay")
    c.keel("vm", "create", "shop", "--program", shop_program, "--http", 8080)
    move(c, vm, NEW)
    acknowledge(c, vm.name)
    assert vm.call("/shop/?tag=pay", key="k").verdict == (200,)


@pytest.mark.parametrize("outlet", ["plain", "keyed"])
def test_a_stored_5xx_is_no_outcome(relay, outlet):
    c, vm = relay
    place = vm.place(response(503), outlet=outlet)
    crash_after_the_status(c, vm, place.path)
    move(c, vm, NEW)
    acknowledge(c, vm.name)
    assert [vm.call(place, key="k").verdict for _ in range(2)] == [(504, "in-doubt")] * 2
    [call] = vm.calls()
    assert (call["state"], call["status"], len(place.arrivals)) == ("in_doubt", 503, 1)
    resolve = f"/v1/vms/{vm.name}/calls?resolve={call['id']}&as=not-sent&without_proof=true"
    assert c.call("POST", resolve, via=[NEW], patience=30).status == 200
    assert (vm.call(place, key="k").verdict, len(place.arrivals)) == ((201,), 2)


def test_a_call_that_was_resolved_as_not_sent_stays_refused(relay):
    c, vm = relay
    move(c, vm, NEW)
    vm.call_and_leave(vm.place(BREAK), key="k")
    [call] = wait_for(lambda: [each for each in vm.calls() if each["state"] == "in_doubt"], "the doubt")
    c.keel("vm", "calls", vm.name, "--resolve", call["id"], "--as", "not-sent")
    move(c, vm, OLD)
    vm.restart()
    move(c, vm, NEW)
    assert [each["outcome"] for each in owed(c, vm.name)["swaps"]] == ["refused"]
