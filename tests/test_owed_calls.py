"""Calls that an unclean end lists though their program had read them, and what a reconciler's fetch gets."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_http_outlets as outlets
from harness import wait_for
from https_receiver import BREAK, Gate, reconfigure, response
from open_bugs import open_bug
from test_call_keys import crash, outcomes
from test_http_outlets import MIB, Relay
from test_owed_swaps import acknowledge, owed
from test_restart import keel

c, program, receiver = outlets.c, outlets.program, outlets.receiver
KEYS_LAST = 2


@pytest.fixture
def relay(c, receiver, program):
    name = f"brief{next(outlets.NUMBERS)}"
    reconfigure(c, receiver.table(name, f'idempotency_header = "Key"\nkey_lifetime_s = {KEYS_LAST}'))
    started = Relay(c, program, "--outlet", "plain", "--outlet", name, "--restart", "always", "--reconciles",
                    receiver=receiver)
    started.brief = name
    yield started
    keel(c, "vm", "delete", started.name, "--accept-loss")


def pay_many(relay, count, prefix):
    place = relay.place()
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda n: relay.call(place, key=f"{prefix}{n}").status, range(count))) == {201}


def test_a_listed_calls_key_does_not_expire(c, relay):
    place = relay.place(response(201, b"receipt"), outlet=relay.brief)
    assert relay.call(place, key="rent").status == 201
    time.sleep(KEYS_LAST + 1)  # Only time can end a key.
    crash(c, relay)
    pay_many(relay, 1100, "later")
    outlets.fail_over(c, relay.name)
    other = relay.call(place, headers={"Idempotency-Key": "rent", "Token": "new"})
    assert other.verdict == (504, "key-reused")
    assert (relay.call(place, key="rent").body, len(place.arrivals)) == ("receipt", 1)


@pytest.mark.parametrize("tries", [1, 3])
def test_the_fetch_of_a_listed_refusal_is_not_sent(c, relay, tries):
    place = relay.place(*[response(402, b"no funds")] * tries)
    assert [relay.call(place, key="rent").status for _ in range(tries)] == [402] * tries
    for more in ({}, {"Token": "new"}):  # Each program in turn, until one acknowledges it.
        crash(c, relay)
        assert outcomes(c, relay) == ["answered"]
        relay.call_and_leave(place, key="rent")
        got = relay.call(place, headers={"Idempotency-Key": "rent"} | more)
        assert (got.verdict, got.body, len(place.arrivals)) == ((402,), "no funds", tries)
    assert (relay.call(place, key="rent").status, len(place.arrivals)) == (402, tries)
    acknowledge(c, relay.name)
    assert relay.call(place, key="rent").status == 201


@pytest.mark.parametrize("status", [402, 429])
def test_a_listed_refusal_is_tried_again_by_a_declared_retry(c, relay, status):
    place = relay.place(response(status), response(status))
    retry = {"Idempotency-Key": "rent", "Keel-Retry": "true"}
    assert relay.call(place, key="rent").status == status
    crash(c, relay)
    assert (relay.call(place, key="rent").status, len(place.arrivals)) == (status, 1)
    assert [relay.call(place, headers=retry).status for _ in range(3)] == [status, 201, 201]
    crash(c, relay)
    assert outcomes(c, relay) == ["refused", "made"]
    assert (relay.call(place, key="rent").status, len(place.arrivals)) == (201, 3)


@pytest.mark.parametrize("status", [401, 408, 429])
def test_no_fetch_of_a_listed_refusal_that_asks_for_a_retry_is_sent(c, relay, status):
    place = relay.place(response(status))
    assert relay.call(place, key="rent").status == status
    crash(c, relay)
    for more in ({}, {}, {"Token": "new"}, {"Keel-Retry": "false"}):
        got = relay.call(place, headers={"Idempotency-Key": "rent"} | more)
        assert (got.status, len(place.arrivals)) == (status, 1)
    acknowledge(c, relay.name)
    assert relay.call(place, key="rent").status == 201


@open_bug("a primary that is frozen for a few seconds, at an outlet without keys", race=True)
def test_a_late_report_ends_a_calls_doubt(c, relay):
    place = relay.place(gate := Gate())
    relay.call_and_leave(place, key="rent")
    primary = c.wait_until_protected(relay.name)["primary"]
    c.dev("pause", primary)
    try:
        c.wait_for_vm(relay.name, lambda vm: vm["calls_in_doubt"], via=sorted(set(c.hosts) - {primary}))
    finally:
        c.dev("resume", primary)
        gate.open()
    wait_for(lambda: all(call["status"] for call in relay.calls()), "the late report")
    assert relay.call(place, key="rent").status == 201


def test_a_listed_refusal_whose_response_is_gone_keeps_its_status(c, relay):
    place = relay.place(response(402))
    assert relay.call(place, key="rent").status == 402
    for number in range(5):
        assert relay.call(relay.place(response(201, bytes(MIB))), key=f"large{number}").status == 201
    crash(c, relay)
    assert (relay.call(place, key="rent").verdict, len(place.arrivals)) == ((402, "response-gone"), 1)


@pytest.mark.parametrize("is_clean", [False, True])
def test_a_refusal_that_is_not_owed_blocks_no_retry(c, relay, is_clean):
    place = relay.place(response(402))
    assert relay.call(place, key="rent").status == 402
    if is_clean:
        relay.declare_safe_to_end()
        relay.restart()
    else:
        crash(c, relay)
        acknowledge(c, relay.name)
    assert relay.call(place, key="rent").status == 201


@pytest.mark.parametrize("key", [None, "rent"])
@pytest.mark.parametrize("finding, outcome, fetched", [("sent", "made", (409, "already-made")),
                                                       ("not-sent", "refused", (503, "not-sent"))])
def test_a_call_that_was_resolved_before_the_end_is_listed_so(c, relay, key, finding, outcome, fetched):
    place = relay.place(BREAK)
    assert relay.call(place, key=key).verdict == (504, "in-doubt")
    wait_for(lambda: keel(c, "vm", "calls", relay.name, "--resolve", relay.calls()[0]["id"], "--as", finding
                          ).returncode == 0, "the call to be resolved")
    crash(c, relay)
    assert outcomes(c, relay) == [outcome]
    for _ in range(2 if key else 0):
        assert (relay.call(place, key=key).verdict, len(place.arrivals)) == (fetched, 1)


def test_the_list_says_which_calls_cannot_be_fetched(c, relay):
    for key in (None, "read"):
        assert relay.call(relay.place(), key=key).status == 201
    relay.call_and_leave(relay.place(gate := Gate()))
    crash(c, relay)
    gate.open()
    assert [debt.get("fetch", True) for debt in owed(c, relay.name)["swaps"]] == [False, True, False]
    lines = relay.json(json.dumps({"method": "GET", "path": "?owed"}).encode())["body"].split()
    assert [line.endswith("&fetch=no") for line in lines] == [True, False, True]


def test_acknowledging_many_calls_leaves_the_present_programs_their_records(c, relay):
    place, other = relay.place(response(402)), relay.place()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: relay.call_and_leave(other, key=f"unread{n}"), range(1100)))
    relay.await_answers()
    crash(c, relay)
    earlier = max(debt["id"] for debt in owed(c, relay.name)["swaps"])
    assert relay.call(place, key="rent").status == 402
    c.keel("vm", "swaps", relay.name, acknowledge=earlier)
    crash(c, relay)
    assert (relay.call(place, key="rent").status, len(place.arrivals)) == (402, 1)
