"""Where is payment X? keel trace --key, the lists for many VMs, and the oldest open call."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from https_receiver import BREAK, Gate, response
from test_files import fail_over
from test_gateway import Web
from test_http_outlets import c, program, receiver, relay  # noqa: F401
from test_languages import GO, SOURCES, output
from test_restart import REFUSED, keel

USAGE = 2


@pytest.fixture(scope="module")
def exposed(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "exposed"
    output(GO, "build", "-o", path, SOURCES / "exposed.go")
    return path


def traced(cluster, key, kind, *vms):
    return [each for found in cluster.keel("trace", "--key", key, *vms)["found"] for each in found[kind]]


def states(cluster, key):
    return [(call["state"], call["status"]) for call in traced(cluster, key, "calls")]


def test_a_stuck_payment_is_found_with_its_attempts_and_nothing_is_green(c, relay):  # noqa: F811
    c.create_vm("bystander")
    gate = Gate()
    place = relay.place(response(503), BREAK, gate, outlet="keyed")
    with ThreadPoolExecutor() as pool:
        paying = pool.submit(relay.call, place, key="pay 7")
        try:
            wait_for(lambda: len(place.arrivals) == 3, "the third attempt")
            [call] = traced(c, "pay 7", "calls")
            assert (call["state"], call["request"]) == ("open", "POST " + place.path.removeprefix("/keyed"))
            assert [(each["result"], each["status"]) for each in call["attempts"]] == [
                ("answered", 503), ("unknown", None)]
            assert f"{relay.name}: call {call['id']} to keyed" in keel(c, "trace", "--key", "pay 7").stdout
            assert traced(c, "pay 7", "calls", "bystander") == traced(c, "pay", "calls") == []

            calls = c.keel("status")["calls"]
            assert calls["oldest_vm"] == relay.name and calls["oldest_ms"] > 0
            assert re.search(rf"calls +the oldest .* in {relay.name}", keel(c, "status").stdout)
            listed = c.keel("vm", "calls", "name=*")["vms"]
            assert {vm: [call["key"] for call in each["calls"]] for vm, each in listed.items()} == {
                relay.name: ["pay 7"], "bystander": []}
            assert keel(c, "vm", "calls", "name=*", "--give-up", call["id"]).returncode == REFUSED
            assert keel(c, "vm", "swaps", "name=*", "--acknowledge", 9).returncode == REFUSED
            assert keel(c, "vm", "swaps", "name=*").returncode == 0
        finally:
            gate.open()
        assert paying.result().status == 201
    assert states(c, "pay 7") == [("ran", 201)]
    assert c.keel("status")["calls"] == {"in_doubt": 0, "oldest_vm": None, "oldest_ms": None}


def test_a_calls_state_is_never_more_than_is_known(c, relay):  # noqa: F811
    assert relay.call(relay.place(BREAK), key="doubt").status == 504
    assert states(c, "doubt") == [("in_doubt", None)]

    # A refusal frees the key, and the next call is another.
    place = relay.place(response(402), response(201), outlet="keyed")
    assert [relay.call(place, key="twice").status for _ in range(2)] == [402, 201]
    first, second = traced(c, "twice", "calls")
    assert first["state"] in ("refused", "unknown") and first["attempts"][0]["status"] == 402
    assert (second["state"], second["status"]) == ("ran", 201)

    assert relay.call(place, body="other", key="twice").verdict == (504, "key-reused")
    assert ("ran", 201) in states(c, "twice")
    assert keel(c, "trace", "--key", "never").stdout.startswith("unknown")
    for wrong in (["--key", ""], ["--key", "k" * 2000], ["--key", "k", relay.name, "client"], [relay.name]):
        assert keel(c, "trace", *wrong).returncode == USAGE, wrong


def test_a_key_is_found_after_thousands_of_others_and_a_failover(c, relay):  # noqa: F811
    place = relay.place(outlet="keyed")
    assert relay.call(place, key="first").status == 201
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda number: relay.call(place, key=f"k{number}").status, range(1100))) == {201}
    fail_over(c, relay.name)
    [call] = wait_for(lambda: traced(c, "first", "calls"), "an answer")
    assert (call["id"], call["state"], call["status"], call["attempts"]) == (None, "ran", 201, [])


def test_a_request_is_found_by_its_key_and_shows_no_secret(c, exposed, tmp_path):  # noqa: F811
    (tmp_path / "secret").write_text("a-very-long-password")
    web = Web(c, exposed, "--secret", f"PASSWORD={tmp_path / 'secret'}")
    with ThreadPoolExecutor() as pool:
        held = pool.submit(web.ask, "/pay?hold&tag=a&a-very-long-password", headers={"Idempotency-Key": "r1"})
        try:
            wait_for(lambda: web.ask("/runs").json().get("a"), "the guest to take it")
            [request] = wait_for(lambda: traced(c, "r1", "requests"), "the primary to hear of the hostname")
            [listed] = c.keel("vm", "requests", "name=web*")["vms"][web.name]["requests"]
        finally:
            web.ask("/release?tag=a")
        assert held.result().status == 200
    assert (request["state"], request["hostname"], listed["key"]) == ("taken", web.hostname, "r1")
    assert request["request"] == listed["request"] and request["request"].startswith("POST /pay?hold&tag=a&*")
    assert "password" not in json.dumps([request, listed])

    c.keel("vm", "unexpose", web.name, web.hostname)
    assert [(each["state"], each["status"]) for each in traced(c, "r1", "requests")] == [("replied", 200)]


def test_a_paused_vm_is_named_as_unknown(c):  # noqa: F811
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.dev("kill", "h2", "h3", only_daemon=True)
    c.wait_for_vm("teller", lambda vm: vm["state"] == "paused")
    assert c.keel("trace", "--key", "k") == {"key": "k", "found": [], "silent": ["teller"], "asked": 1}
