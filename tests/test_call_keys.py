"""What a program's retry gets, by what became of the first call with its key."""

import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import test_http_outlets as outlets
from declarations import BETWEEN_REQUESTS
from harness import wait_for
from https_receiver import BREAK, Gate, reconfigure, response
from test_http_outlets import Relay
from test_owed_swaps import acknowledge, owed, refusal
from test_restart import keel

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay


def test_a_5xx_without_keys_is_in_doubt_and_its_retry_is_not_sent(relay):
    place = relay.place(response(502, b"the worker has died"))
    assert [relay.call(place, key="k").verdict for _ in range(2)] == [(504, "in-doubt")] * 2
    assert [(call["state"], call["status"]) for call in relay.calls()] == [("in_doubt", 502)]
    assert (len(place.arrivals), relay.call(relay.place()).status) == (1, 201)


def test_a_5xx_with_keys_is_sent_again_under_the_same_uuid(relay):
    place = relay.place(response(502), response(504), outlet="keyed")
    assert relay.call(place).verdict == (201,)
    [key] = {seen.headers["Idempotency-Key"] for seen in place.arrivals}
    assert (len(place.arrivals), str(uuid.UUID(key)), uuid.UUID(key).version) == (3, key, 4)


def test_an_outlet_declares_statuses_without_effect_and_headers_that_vary(c, receiver, program):
    reconfigure(c, receiver.table("declared", 'no_effect_statuses = [503]\nvarying_headers = ["X-Seal"]'))
    relay = Relay(c, program, "--outlet", "declared", receiver=receiver)
    place = relay.place(response(503), outlet="declared")
    got = [relay.call(place, headers={"Idempotency-Key": "k", "X-Seal": str(n)}).verdict for n in range(3)]
    assert (got, len(place.arrivals)) == ([(503,), (201,), (201,)], 2)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_a_retry_after_a_refusal_is_sent_though_a_thread_computes(relay):
    place = relay.place(response(429), response(429))
    assert [relay.call(place, key="k", computes=True).status for _ in range(4)] == [429, 429, 201, 201]
    assert len(place.arrivals) == 3
    corrected = relay.place(response(400))
    assert [relay.call(corrected, body=body, key="j").status for body in ("py", "pay")] == [400, 201]


def test_another_request_with_a_used_key_is_refused_and_erases_nothing(relay):
    place, other = relay.place(response(201, b"first")), relay.place()
    headers = {"Idempotency-Key": "k", "Account": "1"}
    assert relay.call(place, headers=headers).status == 201
    for where, body, more, named in ((other, "pay", {}, "path"), (place, "pay more", {}, "body"),
                                     (place, "pay", {"Account": "2"}, "Account"),
                                     (place, "pay", {"Value-Date": "Monday"}, "Value-Date")):
        got = relay.call(where, body=body, headers=headers | more)
        assert got.verdict == (504, "key-reused") and named in got.body and "201" in got.body
    varying = dict.fromkeys(["Date", "Traceparent", "X-Request-Id", "X-JWS-Signature", "X-Retry"], "new")
    assert relay.call(place, headers=headers | varying | {"Authorization": "never sent"}).body == "first"
    assert (len(place.arrivals), other.arrivals) == (1, [])


def test_two_different_keys_are_refused(c, receiver, program):
    reconfigure(c, receiver.table("traced", 'idempotency_header = "X-Request-ID"\nkey_lifetime_s = 86400'))
    relay = Relay(c, program, "--outlet", "traced", receiver=receiver)
    place = relay.place(outlet="traced")
    got = [relay.call(place, headers={"Idempotency-Key": "k", "X-Request-ID": other}).verdict
           for other in ("try-1", "k", "try-2")]  # The last is a retry of a call that has run.
    assert (got, len(place.arrivals)) == ([(400, "invalid"), (201,), (201,)], 1)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


@pytest.mark.parametrize("declared", ["varying_headers", "renewed_headers"])
def test_a_new_token_is_sent_although_the_old_ones_refusal_is_unread(c, receiver, program, declared):
    reconfigure(c, receiver.table(declared, f'{declared} = ["X-Token"]\nidempotency_header = "Key"\n'
                                            'key_lifetime_s = 86400'))
    relay = Relay(c, program, "--outlet", declared, receiver=receiver)
    place = relay.place(response(401), outlet=declared)
    relay.call_and_leave(place, key="k\r\nX-Token: old")
    relay.await_answers()
    assert relay.call(place, headers={"Idempotency-Key": "k", "X-Token": "new"}).status == 201
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_only_a_success_is_called_already_made(relay):
    places = {status: relay.place(response(status)) for status in (201, 302)}
    for status, place in places.items():
        assert relay.call(place, key=f"k{status}").status == status
    for number in range(5):
        assert relay.call(relay.place(response(201, bytes(outlets.MIB))), key=f"large{number}").status == 201
    got = [relay.call(place, key=f"k{status}").verdict for status, place in places.items()]
    assert got == [(409, "already-made"), (302, "response-gone")]
    assert [len(place.arrivals) for place in places.values()] == [1, 1]


def test_a_response_that_stays_unreadable_ends_in_doubt(relay):
    place = relay.place(*[response(201, b"", "Long: " + "x" * 17000)] * 9, outlet="keyed")
    assert (relay.call(place).verdict, len(place.arrivals)) == ((502, "too-large"), 2)
    assert [(call["state"], call["status"]) for call in relay.calls()] == [("in_doubt", 201)]


def crash(c, relay):
    before = c.vm(relay.name)["program"]["restarts"]
    relay.put(b'{"exit": 3}')
    c.wait_for_vm(relay.name, lambda vm: vm["program"]["restarts"] > before and vm["state"] == "running")


def outcomes(c, relay):
    return [debt["outcome"] for debt in owed(c, relay.name)["swaps"]]


@pytest.mark.parametrize("status", [201, 303])
def test_a_key_outlasts_its_program_and_its_acknowledgement(c, relay, status):
    relay.restart("--restart", "always", "--reconciles")
    place = relay.place(response(status, b"first"))
    relay.call_and_leave(place, key="k")
    for _ in range(2):
        crash(c, relay)
        assert relay.call(place, key="k").body == "first"
    acknowledge(c, relay.name)
    assert (relay.call(place, key="k").body, len(place.arrivals)) == ("first", 1)


def test_the_owed_list_follows_a_call_that_is_repeated_or_resolved(c, relay):
    relay.restart("--restart", "always", "--reconciles")
    gates = [Gate(), Gate(response(402)), Gate(BREAK), Gate(BREAK)]
    places = [relay.place(gate) for gate in gates]
    for _ in range(2):
        for number, place in enumerate(places):
            relay.call_and_leave(place, key=f"k{number}")
        crash(c, relay)
        assert outcomes(c, relay) == ["open"] * 4
    for gate in gates:
        gate.open()
    wait_for(lambda: outcomes(c, relay) == ["made", "answered", "in_doubt", "in_doubt"], "the outcomes")
    for call, finding in zip(relay.calls(), ("sent", "not-sent"), strict=True):
        wait_for(lambda: keel(c, "vm", "calls", relay.name, "--resolve", call["id"], "--as", finding
                              ).returncode == 0, "the call to be resolved")
    assert outcomes(c, relay) == ["made", "answered", "made", "refused"]


def test_a_stopped_vm_hands_over_the_answers_that_come_for_it(c, relay):
    gates = [Gate(response(201, b"before")), Gate(response(201, b"after"))]
    places = {name: relay.place(gate) for name, gate in zip(("before", "after"), gates)}
    for name, place in places.items():
        relay.call_and_leave(place, key=name)
    c.wait_until_protected(relay.name)
    c.keel("vm", "stop", relay.name)
    gates[0].open()
    c.keel("vm", "move", relay.name)
    gates[1].open()
    relay.await_answers()
    c.keel("vm", "start", relay.name)
    for name, place in places.items():
        assert (relay.call(place, key=name).body, len(place.arrivals)) == (name, 1)


@pytest.mark.parametrize("status", [402, 429])
def test_an_unread_refusal_waits_through_retries_that_leave_too(relay, status):
    place = relay.place(response(status))
    for _ in range(3):
        relay.call_and_leave(place, key="k")
        relay.await_answers()
    assert (relay.call(place, key="k").status, len(place.arrivals)) == (status, 1)


@pytest.mark.parametrize("keep", [False, True])
def test_a_retry_is_sent_once_its_program_has_read_the_status_429(relay, keep):
    place = relay.place(response(429, b"later"))
    relay.call_and_leave(place, key="k", keep=keep, reads=len("HTTP/1.1 429"))
    assert (relay.call(place, key="k").status, len(place.arrivals)) == (201, 2)


def test_a_signers_account_counts_but_not_its_signature_or_a_balancers_cookie(c, receiver, program):
    reconfigure(c, receiver.table("unsigned").split("headers =")[0])
    relay = Relay(c, program, "--outlet", "unsigned", receiver=receiver)
    place = relay.place(outlet="unsigned")
    got = [relay.call(place, headers={"Idempotency-Key": "k", "Cookie": f"session={session}; AWSALB={n}",
                                      "Authorization": f'Signature keyId="{who}",signature="{n}"'}).status
           for n, (who, session) in enumerate([("a", 1), ("a", 1), ("b", 1), ("a", 2)])]
    assert (got, len(place.arrivals)) == ([201, 201, 504, 504], 1)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_a_dropped_response_is_fetched_only_under_its_first_header(c, receiver, program):
    reconfigure(c, receiver.table("renamed", 'idempotency_header = "X-First-Name"\nkey_lifetime_s = 86400'))
    relay = Relay(c, program, "--outlet", "renamed", receiver=receiver)
    found = relay.place(response(302), response(302), outlet="renamed")
    large = [relay.place(response(201, b"x" * outlets.MIB), outlet="renamed") for _ in range(7)]
    assert relay.call(found, key="found").status == 302
    assert [relay.call(place, key=f"k{n}").status for n, place in enumerate(large)] == [201] * 7
    assert (relay.call(found, key="found").status, len(found.arrivals)) == (302, 2)
    for config in c.directory.glob("servers/*/keeld.toml"):
        config.write_text(config.read_text().replace("X-First-Name", "X-Second-Name"))
    reconfigure(c)
    assert (relay.call(large[0], key="k0").verdict, len(large[0].arrivals)) == ((409, "already-made"), 1)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


@pytest.mark.parametrize("outlet", ["plain", "keyed"])
def test_a_retry_of_a_redirected_call_gets_the_outcome_at_its_last_place(relay, outlet):
    new = relay.place(response(429), response(201, b"first"), outlet=outlet)
    old = relay.moved(relay.moved(new, 307), 308)
    assert [relay.call(old, key="k", follows=True).status for _ in range(3)] == [429, 201, 201]
    relay.declare_safe_to_end()
    relay.restart()
    assert [relay.call(place, key="k", follows=True).body for place in (old, new)] == ["first"] * 2
    assert relay.call(old, key="k", body="other").verdict == (504, "key-reused")
    assert relay.call(old, headers={"Idempotency-Key": "k", "Account": "2"}).verdict == (504, "key-reused")
    assert (len(old.arrivals), len(new.arrivals)) == (2, 2)


def test_a_redirected_call_never_gets_the_outcome_of_one_to_which_it_did_not_lead(relay):
    old, other = relay.moved(relay.place()), relay.place()
    assert [relay.call(place, key="k").status for place in (old, other, old)] == [308, 201, 504]


@pytest.mark.parametrize("answer", [response(504), BREAK, response(201, bytes(outlets.MIB + 1)), None],
                         ids=["5xx", "break", "too-large", "failover"])
def test_a_call_in_doubt_stays_owed_while_nobody_has_read_of_it(c, relay, program, answer):
    relay.restart("--restart", "on-failure", *BETWEEN_REQUESTS)  # Keel can see that it is false.
    relay.call_and_leave(relay.place(gate := Gate(answer or BREAK)))
    gate.open() if answer else outlets.fail_over(c, relay.name)
    relay.await_answers()
    gate.open()
    assert relay.call(relay.place(), "GET", "").status == 201  # So its kernel has taken the earlier answer.
    assert outcomes(c, relay) == ["in_doubt"]
    assert refusal(c, relay.name, program=program) == "swaps_owed"
    relay.put(b'{"exit": 3}')
    wait_for(lambda: owed(c, relay.name)["held"], "the next program to be held")
    assert outcomes(c, relay) == ["in_doubt"]


@pytest.mark.parametrize("resolved", [False, True])
def test_a_retry_that_reads_of_the_doubt_is_owed_nothing(c, relay, resolved):
    place = relay.place(BREAK)
    for _ in range(3):
        relay.call_and_leave(place, key="k")
        relay.await_answers()
    if resolved:
        c.keel("vm", "calls", relay.name, "--resolve", relay.calls()[0]["id"], "--as", "sent")
        relay.call_and_leave(place, key="k")
    assert outcomes(c, relay) == ["made" if resolved else "in_doubt"]
    assert relay.call(place, key="k").verdict == ((409, "already-made") if resolved else (504, "in-doubt"))
    wait_for(lambda: not outcomes(c, relay), "the outcome to be consumed")
    relay.declare_safe_to_end()  # It has by now finished every call that it left.
    relay.restart()


def test_retries_of_a_key_that_has_moved_to_the_table_are_owed_once(c, relay):
    place = relay.place(BREAK)
    assert relay.call(place, key="k").status == 504
    relay.declare_safe_to_end()
    relay.restart()
    c.keel("vm", "calls", relay.name, "--resolve", relay.calls()[0]["id"], "--as", "sent")
    for _ in range(3):
        relay.call_and_leave(place, key="k")
        relay.await_answers()
    assert outcomes(c, relay) == ["made"]
    assert relay.call(place, key="k", body="other").verdict == (504, "key-reused")
    assert relay.call(place, key="k").verdict == (409, "already-made")
    wait_for(lambda: not outcomes(c, relay), "the outcome to be consumed")
    assert (relay.call(place, key="k").status, len(place.arrivals)) == (409, 1)


def test_a_call_that_was_paid_at_its_retry_is_among_those_read(c, relay):
    place = relay.place(response(429), response(201))
    assert relay.call(place, key="k", retries=True).status == 201
    relay.put(b'{"exit": 3}')
    listed = wait_for(lambda: c.keel("vm", "swaps", relay.name)["swaps"], "the list")
    assert "made" in [debt["outcome"] for debt in listed]


@pytest.mark.parametrize("by_next_program", [False, True])
def test_the_id_of_a_refusal_does_not_acknowledge_its_paid_retry(c, relay, by_next_program):
    relay.restart("--restart", "always", "--reconciles")
    place = relay.place(response(429), response(201))
    for tries in range(2):  # The second reads the status of the stored 429.
        if by_next_program and tries == 1:  # Nothing less frees an entry of the list.
            assert relay.call(place, key="k").status == 429
        else:
            relay.call_and_leave(place, key="k", reads=tries * len("HTTP/1.1 429"))
        relay.await_answers()
        if by_next_program and tries == 0:
            crash(c, relay)
    assert relay.call(relay.place(), "GET", "").status == 201  # So its kernel has taken that.
    shown = owed(c, relay.name)
    assert [debt["outcome"] for debt in shown["swaps"]] == ["answered"]
    relay.call_and_leave(place, key="k", is_retry=by_next_program)
    wait_for(lambda: "made" in outcomes(c, relay), "the payment")
    crash(c, relay)
    c.keel("vm", "swaps", relay.name, acknowledge=shown["through"])
    assert outcomes(c, relay) == ["made"]


def test_a_retry_is_known_after_the_headers_that_vary_have_changed(c, receiver, program):
    reconfigure(c, receiver.table("changing", 'varying_headers = ["X-Before"]'))
    relay = Relay(c, program, "--outlet", "changing", receiver=receiver)
    place = relay.place(response(201, b"first"), outlet="changing")
    headers = {"Idempotency-Key": "k", "X-Before": "1", "X-After": "1"}
    assert relay.call(place, headers=headers).body == "first"
    for config in c.directory.glob("servers/*/keeld.toml"):
        config.write_text(config.read_text().replace("X-Before", "X-After"))
    reconfigure(c)
    got = [relay.call(place, headers=headers | new).status
           for new in ({}, {"X-After": "2"}, {"X-Before": "2"})]
    assert (got, len(place.arrivals)) == ([201, 201, 504], 1)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def redirect(to, page=b""):
    return response(307, page, "Location: /v1/" + to.path.split("/", 2)[2])


def test_a_client_may_follow_a_redirect_whose_page_it_has_not_read(relay):
    new = relay.place()
    old = relay.place(*[redirect(new, b"x" * 5000)] * 9)
    assert [relay.call(old, key="k", follows=True).verdict for _ in range(3)] == [(201,)] * 3
    assert len(new.arrivals) == 1


def test_the_next_program_follows_a_redirect_that_is_owed(c, relay):
    relay.restart("--restart", "always", "--reconciles")
    new = relay.place()
    old = relay.place(gate := Gate(redirect(new)), *[redirect(new)] * 9)
    relay.call_and_leave(old, key="k")
    crash(c, relay)
    gate.open()
    assert [relay.call(old, key="k", follows=True).verdict for _ in range(3)] == [(201,)] * 3
    assert len(new.arrivals) == 1


@pytest.mark.parametrize("pays_at_first_place", [False, True])
def test_a_try_that_follows_its_redirect_waits_for_a_later_try(relay, pays_at_first_place):
    new = relay.place()
    old = relay.place(redirect(new), gate := Gate(response() if pays_at_first_place else redirect(new)))
    assert relay.call(old, key="k").status == 307
    relay.call_and_leave(old, key="k")
    wait_for(lambda: len(old.arrivals) == 2, "the second try")
    with ThreadPoolExecutor() as pool:
        following = pool.submit(relay.call, new, key="k", follows=True)
        has_waited = not wait([following], 1).done
        gate.open()
    assert (following.result().verdict, has_waited) == ((201,), True)
    assert len(new.arrivals) == (0 if pays_at_first_place else 1)


@pytest.mark.parametrize("how", ["move", "failover"])
def test_calls_still_go_one_at_a_time_on_the_next_host(c, relay, how):
    c.wait_until_protected(relay.name)
    status = 502
    place = relay.place(*[lambda _: response(status, b"", "Retry-After: 10")] * 99)
    assert relay.call(place, key="first").verdict == (504, "in-doubt")
    with ThreadPoolExecutor(12) as pool:
        calls = [pool.submit(relay.call, place, key=f"k{n}") for n in range(12)]
        wait_for(lambda: len(relay.calls()) == 13, "the calls to wait")
        assert relay.call(relay.place(), "GET", "").status == 201  # So they are committed.
        c.keel("vm", "move", relay.name) if how == "move" else outlets.fail_over(c, relay.name)
        wait_for(lambda: any(call.done() for call in calls), "a try")
        wait(calls, 1)
        status = 201
    assert sum(call.result().status == 201 for call in calls) >= 6


def test_a_key_in_the_table_is_known_while_there_is_no_room_for_calls(relay):
    paid, other = relay.place(), relay.place()
    assert relay.call(paid, key="k").status == 201
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: relay.call(other, key=f"later{n}"), range(1100)))
    for _ in range(9):
        assert relay.call(relay.place(BREAK), body="x", repeat=1000000).status == 504
    assert relay.call(paid, key="k").verdict == (409, "already-made")
    assert (relay.call(paid, key="new").verdict, len(paid.arrivals)) == ((503, "not-sent"), 1)
