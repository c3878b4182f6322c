"""Outlets whose hosts get the OAuth tokens."""

import itertools
import json
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_http_outlets as outlets
from harness import wait_for
from https_receiver import BREAK, Gate, make_certificate, reconfigure, response
from oauth_bank import SECRET, OauthBank
from test_files import fail_over
from test_http_outlets import Relay
from test_restart import keel

c, program = outlets.c, outlets.program
NOT_SENT = (503, "not-sent")


@pytest.fixture
def bank(c, tmp_path):
    with OauthBank(c, tmp_path) as started:
        yield started


@pytest.fixture
def relay(c, bank, program):
    reconfigure(c, bank.oauth_outlet("plain", "") + bank.oauth_outlet("keyed"))
    started = Relay(c, program, receiver=bank)
    yield started
    keel(c, "vm", "delete", started.name, "--accept-loss")


def change(c, old, new, **expected):
    for config in c.directory.glob("servers/*/keeld.toml"):
        config.write_text(config.read_text().replace(old, new))
    reconfigure(c, **expected)


def test_calls_share_one_token_in_place_of_the_programs_own(relay, bank):
    with ThreadPoolExecutor(16) as pool:
        got = pool.map(lambda n: relay.call("/keyed/pay", body=f"p{n}", headers={"Authorization": "mine"}),
                       range(32))
        assert {each.verdict for each in got} == {(201,)}
    assert relay.call("/keyed/balance", "GET", "").verdict == (201,)
    [asked] = bank.token_requests
    assert asked.body == b"grant_type=client_credentials&scope=pay%20read" and bank.refused == 0


def test_a_token_is_renewed_before_it_expires(relay, bank):
    bank.token_life = 4
    while len(bank.tokens) < 3:
        assert relay.call("/plain/pay").verdict == (201,)
    time.sleep(bank.token_life)
    assert (relay.call("/plain/pay").verdict, bank.refused, len(bank.tokens)) == ((201,), 0, 4)


@pytest.mark.parametrize("outlet", ["plain", "keyed"])
def test_a_401_gets_one_more_try_with_a_new_token(relay, bank, outlet):
    assert relay.call(f"/{outlet}/pay", body="first").verdict == (201,)
    bank.tokens.clear()
    assert relay.call(f"/{outlet}/pay", body="second").verdict == (201,)
    assert (bank.paid, bank.refused, len(bank.token_requests)) == ({"first": 1, "second": 1}, 1, 2)

    place = relay.place(response(401), response(401), outlet=outlet)
    refused = relay.call(place, key="k")
    assert (refused.verdict, len(place.arrivals), relay.calls()) == (NOT_SENT, 2, [])
    assert "401" in refused.body
    assert relay.call(place, key="k").verdict == (201,)


@pytest.mark.parametrize("answer, said", [
    (response(401, json.dumps({"error": "invalid_client", "error_description": SECRET}).encode()),
     "invalid_client"),
    (response(200, b"<html>"), "access_token"), (response(302, b"", "Location: /v1/pay"), "302"),
    (BREAK, "closed the connection")], ids=["refused", "garbled", "redirected", "broken"])
def test_a_call_that_gets_no_token_is_not_sent(relay, bank, answer, said):
    bank.scripts["/v1/token"] = [answer]
    refused = relay.call("/keyed/pay", key="k")
    assert (refused.verdict, bank.arrivals["/v1/pay"]) == (NOT_SENT, [])
    assert said in refused.body and SECRET not in refused.body
    wait_for(lambda: relay.call("/keyed/pay", key="k").status == 201, "a token")
    assert (bank.paid, len(bank.token_requests)) == ({"pay": 1}, 2)


def test_a_call_that_may_have_run_waits_for_a_token_that_works(relay, bank):
    place = relay.place(response(502), *[response(401)] * 4, outlet="keyed")
    assert (relay.call(place).verdict, len(place.arrivals)) == ((201,), 6)


def test_a_token_response_that_never_comes_stops_no_payment(relay, bank):
    bank.scripts["/v1/token"] = [gate := Gate(BREAK)]
    assert (relay.call("/plain/pay").verdict, len(bank.token_requests)) == ((201,), 2)
    gate.open()


def test_a_slow_server_may_refuse_a_second_request_meanwhile(relay, bank):
    def slowly(request):
        wait_for(lambda: len(bank.token_requests) == 2, "the second request")
        time.sleep(0.5)
        return bank.give_token(request)

    bank.scripts["/v1/token"] = [slowly, response(429)]
    assert (relay.call("/plain/pay").verdict, len(bank.token_requests)) == ((201,), 2)


def test_a_path_that_always_gives_401_stops_no_payments(relay, bank):
    bank.scripts["/v1/token"] = [bank.give_token] * 4 + [response(429, b"{}", "Retry-After: 30")]
    place = relay.place(*[response(401)] * 99)
    assert [relay.call(place, "GET", "").verdict for _ in range(9)] == [NOT_SENT] * 9
    assert (relay.call("/plain/pay").verdict, len(bank.token_requests)) == ((201,), 5)


def test_a_stored_response_shows_no_token_from_before_a_reload(c, relay, bank):
    place = relay.place(gate := Gate(BREAK), lambda _: response(201, " ".join(bank.tokens).encode()),
                        outlet="keyed")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, place)
        wait_for(lambda: place.arrivals, "the call to arrive")
        change(c, "pay read", "pay")  # So that the host gets another token.
        gate.open()
        assert (set(waiting.result().body), len(bank.tokens)) == ({"*", " "}, 2)


def test_a_reload_keeps_a_token_whose_settings_have_not_changed(c, relay, bank):
    assert relay.call("/plain/pay").verdict == (201,)
    bank.scripts["/v1/token"] = [response(503)] * 9
    reconfigure(c)
    change(c, "timeout_s = 300", "timeout_s = 200")
    assert (relay.call("/plain/pay").verdict, len(bank.token_requests)) == ((201,), 1)
    change(c, "pay read", "pay")
    assert relay.call("/plain/pay").verdict == NOT_SENT


def test_a_call_waits_while_the_whole_bank_is_away(relay, bank):
    usual, bank.tls = bank.tls, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, "/keyed/pay")
        try:
            wait_for(lambda: any(call["why"] for call in relay.calls()), "a failed attempt")
        finally:
            bank.tls = usual
        assert waiting.result().verdict == (201,)


def test_a_call_is_not_resent_under_another_client(c, relay, bank):
    bank.clients["other"] = SECRET
    place = relay.place(gate := Gate(BREAK), outlet="keyed")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, place)
        wait_for(lambda: place.arrivals, "the call to arrive")
        change(c, 'client_id = "keel"', 'client_id = "other"')
        gate.open()
        assert (waiting.result().verdict, len(place.arrivals)) == ((504, "in-doubt"), 1)
    assert "client was keel" in relay.calls()[0]["why"]
    assert relay.call("/keyed/pay").verdict == (201,)


def test_the_permit_is_asked_after_the_token_has_come(c, relay, bank):
    released = threading.Event()
    bank.scripts["/v1/token"] = [lambda request: released.wait(60) and bank.give_token(request)]
    old = c.wait_until_protected(relay.name)["primary"]
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, "/plain/pay")
        wait_for(lambda: bank.token_requests, "the token request")
        c.keel("vm", "move", relay.name)
        released.set()
        assert waiting.result().verdict == (201,)
    [seen] = bank.arrivals["/v1/pay"]
    assert seen.peer[0] == c.ip(c.vm(relay.name)["primary"]) != c.ip(old)


def test_no_guest_may_ask_for_a_token(relay, bank):
    for path in ("/token", "/Token/", "//token?a", "/%74oken", "/./token;x"):
        assert relay.call("/plain" + path, body="{}").verdict == (400, "invalid")
    assert relay.call("/plain/token", "GET", "").verdict == (400, "invalid")
    assert relay.call("/plain/alias", body="grant_type=client_credentials").verdict == (400, "invalid")
    assert not any(bank.arrivals.values())


def test_no_secret_reaches_a_guest_a_log_or_an_export(c, relay, bank, tmp_path):
    def quote(_):
        return response(400, " ".join([*bank.tokens, SECRET, basic()]).encode())

    def basic():
        return bank.token_requests[0].headers["Authorization"].split()[1]

    got = relay.call(relay.place(response(401), quote))
    assert got.status == 400 and set(got.body) == {"*", " "} and len(bank.tokens) == 2
    assert relay.call(relay.place(BREAK)).status == 504
    c.keel("vm", "export", relay.name, tmp_path / "export")
    files = [*(tmp_path / "export").iterdir(), *c.directory.rglob("*.log"), *c.directory.rglob("*.jsonl")]
    for text in (json.dumps(relay.calls()).encode(), *(file.read_bytes() for file in files)):
        assert not [secret for secret in (SECRET, basic(), *bank.tokens) if secret.encode() in text]


def test_a_certificate_may_be_the_clients_only_proof(c, bank, program, tmp_path):
    make_certificate(tmp_path, "client", bank.ip)
    bank.tls.load_verify_locations(tmp_path / "client.pem")
    bank.tls.verify_mode = ssl.CERT_REQUIRED
    bank.clients = {"keel": "client"}
    shown = f'certificate = "{tmp_path}/client.pem"\nkey = "{tmp_path}/client.key"'
    reconfigure(c, bank.oauth_outlet("plain", shown, secret_file=None) + bank.outlet("keyed", shown))
    relay = Relay(c, program)
    assert relay.call("/plain/pay").verdict == (201,)
    assert relay.call("/keyed/token", body="grant_type=client_credentials&client_id=keel").verdict == (
        400, "invalid")
    assert len(bank.token_requests) == 1
    make_certificate(tmp_path, "client", bank.ip)  # The first token may be bound to the first certificate.
    bank.tls.load_verify_locations(tmp_path / "client.pem")
    reconfigure(c)
    assert (relay.call("/plain/pay").verdict, len(bank.token_requests)) == ((201,), 2)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_bad_settings_change_nothing_and_a_new_secret_is_taken(c, relay, bank):
    change(c, "scope =", "scopes =", said="oauth.scopes")
    change(c, "scopes =", "scope =")
    (bank.folder / "secret").write_text("two\nlines")
    reconfigure(c, said="must have the client's secret")
    assert relay.call("/plain/pay").verdict == (201,)
    bank.clients["keel"] = "the second secret"
    bank.tokens.clear()
    (bank.folder / "secret").write_text("the second secret")
    reconfigure(c)
    assert (relay.call("/plain/pay").verdict, bank.refused) == ((201,), 0)


def test_doctor_tries_for_a_token(c, relay, bank):
    config = c.directory / "servers/h1/for-doctor.toml"
    config.write_text(config.with_name("keeld.toml").read_text() + bank.oauth_outlet("wide", scope="admin"))
    checks = json.loads(keel(c, "--json", "doctor", "--config", config).stdout)["checks"]
    found = {check["check"]: check for check in checks}
    assert found["outlet keyed"]["verdict"] == "ok" and "invalid_scope" in found["outlet wide"]["found"]
    assert found["outlet wide"]["verdict"] == "failed" and not bank.paid


def pay_through_faults(cluster, vm, bank, pay):
    """Tokens expire all along, and once during an outage. Then two primaries are killed."""
    bank.token_life, bank.delay = 3, 0.02
    numbers, stop, told = itertools.count(), threading.Event(), {}

    def keep_paying():
        while not stop.is_set():
            reference = f"r{next(numbers)}"
            told[reference] = pay(reference)

    def outage(*_):
        bank.is_down = True
        time.sleep(bank.token_life + 1)
        bank.is_down = False

    with ThreadPoolExecutor(8) as pool:
        payers = [pool.submit(keep_paying) for _ in range(8)]
        try:
            for fault in (outage, fail_over, fail_over, lambda *_: None):
                goal = (len(told) + 50, len(bank.tokens) + 1)
                wait_for(lambda: len(told) >= goal[0] and len(bank.tokens) >= goal[1], "more payments", 120)
                fault(cluster, vm)
        finally:
            stop.set()
        for payer in payers:
            payer.result()
    assert set(told.values()) == {201} and bank.paid == dict.fromkeys(told, 1)
    assert cluster.keel("vm", "calls", vm)["calls"] == []


def test_each_payment_is_made_once_while_tokens_expire_and_hosts_die(cluster, program, tmp_path):
    with OauthBank(cluster, tmp_path) as bank:
        reconfigure(cluster, bank.oauth_outlet("bank"))
        relay = Relay(cluster, program, "--outlet", "bank")
        pay_through_faults(cluster, relay.name, bank, lambda body: relay.call("/bank/pay", body=body).status)


def test_a_hung_and_a_failed_token_request_hold_up_no_call(relay, bank):
    bank.scripts["/v1/token"] = [hung := Gate(BREAK), response(502)]
    try:
        assert (relay.call("/plain/pay").verdict, len(bank.token_requests)) == ((201,), 3)
    finally:
        hung.open()


@pytest.mark.parametrize("times, verdict", [(1, (201,)), (9, NOT_SENT)])
def test_a_token_at_its_very_end_is_asked_for_again(relay, bank, times, verdict):
    bank.scripts["/v1/token"] = [response(200, b'{"access_token": "stale-token", "expires_in": 0}')] * times
    assert (relay.call("/plain/pay").verdict, bank.refused) == (verdict, 0)


def test_a_rewritten_location_shows_no_credential(c, bank, program):
    reconfigure(c, bank.outlet("quoted", 'headers = { X-Token = "17|0123456789" }'))
    relay = Relay(c, program, "--outlet", "quoted", receiver=bank)
    got = relay.call(relay.place(response(201, b"", "Location: /v1/x?as=17|0123456789"), outlet="quoted"))
    assert got.headers["Location"][0].endswith("/quoted/x?as=" + "*" * len("17%7C0123456789"))
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_a_resend_shows_no_earlier_hosts_token(c, relay, bank):
    def quote_first(_):
        return response(201, place.arrivals[0].headers["Authorization"].encode())

    place = relay.place(first := Gate(BREAK), quote_first, outlet="keyed")
    relay.call_and_leave(place, key="k")
    fail_over(c, relay.name)
    first.open()
    got = relay.call(place, key="k")
    assert got.status == 201 and not [token for token in bank.tokens if token in got.body]


@pytest.mark.parametrize("outlet", ["keyed", "plain"])
def test_no_later_call_shows_an_earlier_hosts_token(c, relay, bank, outlet):
    def quote_first(_):
        return response(402, place.arrivals[0].headers["Authorization"].encode())

    place = relay.place(*[quote_first] * 3, outlet=outlet)
    assert relay.call(place, key="k").status == 402
    c.wait_until_protected(relay.name)
    c.keel("vm", "move", relay.name)
    for got in relay.call(place, key="k"), relay.call(place, "GET", ""):
        assert (got.status, set(got.body)) == (402, set("Bearer *"))
    assert len({arrival.headers["Authorization"] for arrival in place.arrivals}) == 2
