"""What an operator can do about a single call."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import test_http_outlets as outlets
import test_vm_outlets
from harness import wait_for
from https_receiver import Gate, response
from test_call_keys import crash
from test_restart import REFUSED, keel
from test_token_requests import leave

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay
callee_program, pair = test_vm_outlets.callee_program, test_vm_outlets.pair


@pytest.mark.parametrize("status, state, told",
                         [(503, "in_doubt", (504, "in-doubt")), (201, "answered", (201,))])
def test_giving_up_waits_for_the_running_attempt(c, relay, status, state, told):
    place = relay.place(response(503), gate := Gate(response(status)), outlet="keyed")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, place)
        wait_for(lambda: len(place.arrivals) == 2, "the resend")
        [call] = relay.calls()
        giving_up = pool.submit(c.keel, "vm", "calls", relay.name, "--give-up", call["id"])
        has_waited = not wait([giving_up], 2).done
        gate.open()
        assert (has_waited, giving_up.result()["state"], waiting.result().verdict) == (True, state, told)
    again = keel(c, "vm", "calls", relay.name, "--give-up", call["id"])
    assert again.returncode == (0 if state == "in_doubt" else REFUSED) and len(place.arrivals) == 2
    if state == "in_doubt":
        assert "--resolve" in again.stdout
        c.keel("vm", "calls", relay.name, "--resolve", call["id"], "--as", "not-sent")
    assert relay.calls() == []


def test_giving_up_takes_one_open_calls_id(c, relay):
    for options, said in ((["9.9"], "not open"), (["x"], "two numbers"), ([""], "two numbers"),
                          (["1.1", "--resolve", "1.1", "--as", "sent"], "excludes")):
        refused = keel(c, "vm", "calls", relay.name, "--give-up", *options)
        assert refused.returncode != 0 and said in refused.stderr


def test_a_call_that_another_vm_has_taken_is_given_up_into_doubt(c, pair):
    pair.call_and_leave("held")
    [call] = pair.caller.calls()
    assert c.keel("vm", "calls", pair.caller.name, "--give-up", call["id"])["state"] == "in_doubt"
    assert pair.fetch("held").verdict == (504, "in-doubt")


def test_not_sent_is_refused_while_the_call_waits_at_the_other_vm(c, pair):
    def resolve():
        return keel(c, "vm", "calls", pair.caller.name, "--resolve", call["id"], "--as", "not-sent",
                    "--without-proof")

    pair.call_and_leave("held")
    c.keel("vm", "set", pair.callee.name, concurrency=1)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(pair.call, "/?tag=queued", key="queued")
        wait_for(lambda: len(c.keel("vm", "requests", pair.callee.name)["requests"]) == 2, "it to wait there")
        [call] = [each for each in pair.caller.calls() if each["key"] == "queued"]
        c.keel("vm", "calls", pair.caller.name, "--give-up", call["id"])
        assert waiting.result().verdict == (504, "in-doubt")
    refused = resolve()
    assert refused.returncode == REFUSED and "may still run it" in refused.stderr


@pytest.mark.parametrize("has_ended", [False, True])
def test_owed_calls_are_acknowledged_one_by_one(c, relay, has_ended):
    def listed():
        return {swap["value"]: swap["id"] for swap in c.keel("vm", "swaps", relay.name)["swaps"]}

    relay.restart("--restart", "always", "--reconciles")
    for body in "abcd":
        leave(relay, relay.place().path, body)
    relay.await_answers()
    if has_ended:
        crash(c, relay)
    ids = listed()
    for wrong in (f"{ids['a']},99", f"{ids['a']},x", "-1"):
        assert keel(c, "vm", "swaps", relay.name, "--acknowledge-only", wrong).returncode != 0
    assert list(listed()) == list("abcd")
    for _ in range(2):
        c.keel("vm", "swaps", "--acknowledge-only", f"{ids['b']},{ids['d']}", relay.name)
    outlets.fail_over(c, relay.name)
    assert list(listed()) == list("ac")
