"""Programs that get their own OAuth tokens, and other calls that are no payments."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import test_http_outlets as outlets
import test_vm_outlets
from harness import wait_for
from https_receiver import BREAK, Gate, reconfigure, response
from oauth_bank import KEYS, SECRET, OauthBank
from test_call_keys import crash
from test_http_outlets import Relay
from test_languages import SOURCES, output
from test_oauth import pay_through_faults
from test_restart import keel
from test_services import EXAMPLES, Service

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay
callee_program, pair = test_vm_outlets.callee_program, test_vm_outlets.pair
GRANT = "grant_type=client_credentials&scope=pay"
REFRESH = "grant_type=refresh_token&refresh_token=only-once-0123456789"


def leave(relay, path, body, keep=False, headers=""):
    request = f"POST /swaps{path} HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}"
    relay.json(json.dumps({"raw": True, "keep": keep, "body": request}).encode())


def listed(c, relay):
    return [swap.get("value") for swap in c.keel("vm", "swaps", relay.name)["swaps"]]


@pytest.mark.parametrize("outlet", ["plain", "keyed"])
@pytest.mark.parametrize("body", [GRANT, REFRESH], ids=["grant", "refresh"])
def test_a_token_request_that_timed_out_stops_no_later_one(c, relay, outlet, body):
    place = relay.place(outlet=outlet)
    leave(relay, place.path, body)
    relay.await_answers()
    assert relay.call(place, body=body).verdict == (201,)
    assert "Idempotency-Key" not in place.arrivals[-1].headers
    relay.restart()
    assert listed(c, relay) == []


@pytest.mark.parametrize("outlet", ["plain", "keyed"])
def test_keel_resends_only_client_credentials(relay, outlet):
    assert relay.call(relay.place(BREAK, outlet=outlet), body=GRANT).verdict == (201,)
    place = relay.place(BREAK, response(502), outlet=outlet)
    assert [relay.call(place, body=REFRESH).verdict for _ in range(3)] == [(504, "in-doubt"), (502,), (201,)]
    assert (len(place.arrivals), relay.calls()) == (3, [])


@pytest.mark.parametrize("has_paid", [False, True])
def test_a_token_request_that_is_open_at_a_crash_is_not_owed(c, relay, has_paid):
    relay.restart("--restart", "always", "--reconciles")
    gate = Gate()
    bodies = [GRANT, *["pay"] * has_paid, REFRESH]
    for body in bodies:
        leave(relay, relay.place(gate).path, body, keep=True)
    wait_for(lambda: len(relay.calls()) == len(bodies), "the calls")
    assert "only-once" not in json.dumps(relay.calls())
    assert listed(c, relay) == ["pay"] * has_paid
    crash(c, relay)
    assert listed(c, relay) == ["pay"] * has_paid
    # The next program's kernel numbers its calls from 1 again.
    leave(relay, relay.place(gate).path, "later")
    wait_for(lambda: listed(c, relay) == ["pay"] * has_paid + ["later"], "the next program's payment")
    gate.open()


@pytest.mark.parametrize("body, headers", [(GRANT + "&amount=5", ""), (json.dumps({"note": GRANT}), ""),
                                           (GRANT, "Idempotency-Key: k\r\n")], ids=["form", "json", "keyed"])
def test_a_payment_that_mentions_a_grant_is_still_owed(c, relay, body, headers):
    place = relay.place(BREAK)
    leave(relay, place.path, body, headers=headers + "Content-Type: application/x-www-form-urlencoded\r\n")
    wait_for(lambda: [call["state"] for call in relay.calls()] == ["in_doubt"], "the doubt")
    assert (listed(c, relay), len(place.arrivals)) == ([body], 1)


def test_a_declared_path_is_no_payment_even_once_the_declaration_has_gone(c, receiver, program):
    declared = 'repeatable = ["POST /search"]'
    reconfigure(c, receiver.table("declared", declared))
    relay = Relay(c, program, "--outlet", "declared")
    receiver.scripts.update({"/v1/search?q": [gate := Gate(BREAK)], "/v1/search/pay": [BREAK]})
    assert relay.call("/declared/search/pay").verdict == (504, "in-doubt")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, "/declared/search?q")
        wait_for(lambda: receiver.arrivals["/v1/search?q"], "the search")
        for config in c.directory.glob("servers/*/keeld.toml"):
            config.write_text(config.read_text().replace(declared, ""))
        reconfigure(c)
        gate.open()
        assert (waiting.result().verdict, len(relay.calls())) == ((201,), 1)
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_an_outlet_to_a_vm_has_such_calls_too(c, pair):
    reconfigure(c, 'repeatable = ["PUT /"]\n')  # Its table is the file's last.
    for method, body in (("PUT", "search"), ("POST", REFRESH)):
        assert pair.call("/?tag=mute&raw", method, body).verdict == (504, "in-doubt")
        assert pair.call("/?tag=well", method, body).verdict == (200,)
    assert (pair.caller.calls(), listed(c, pair.caller)) == ([], [])


@pytest.fixture
def payer(c, program, tmp_path):
    """Its first payment has met an outage, which has outlasted its token."""
    def start(settings):
        reconfigure(c, bank.outlet("bank", KEYS + settings))
        started.append(Relay(c, program, "--outlet", "bank", receiver=bank))
        bank.is_down, bank.tokens = True, {"old": ("keel", 0), "new": ("keel", time.monotonic() + 3600)}
        leave(started[0], "/bank/pay", "pay", headers="Idempotency-Key: k\r\nAuthorization: Bearer old\r\n"
                                                      "Accept-Encoding: gzip\r\n")
        wait_for(lambda: bank.arrivals["/v1/pay"], "the first attempt")
        return started[0], bank

    started = []
    with OauthBank(c, tmp_path) as bank:
        yield start
        keel(c, "vm", "delete", started[0].name, "--accept-loss")


def retry(relay):
    return relay.call("/bank/pay", headers={"Idempotency-Key": "k", "Authorization": "Bearer new"})


def test_a_retry_with_a_new_token_is_told_that_its_call_may_have_run(payer):
    relay, bank = payer("")
    got = retry(relay)
    assert got.verdict == (504, "key-reused")
    assert all(words in got.body for words in ("Authorization", "may have run", "varying_headers"))


@pytest.mark.parametrize("has_run", [False, True])
def test_so_is_one_whose_new_token_is_in_its_query_or_body(relay, has_run):
    place = relay.place(gate := Gate(), outlet="keyed")
    relay.call_and_leave(place, key="k")
    if has_run:
        gate.open()
        relay.await_answers()
    for path, body in ((place.path + "&access_token=new", "pay"), (place.path, "pay&access_token=new")):
        got = relay.call(path, body=body, key="k")
        assert got.verdict == (504, "key-reused") and "may have run" in got.body
    gate.open()


def test_a_resend_whose_token_has_expired_is_in_doubt_at_once(payer):
    relay, bank = payer('varying_headers = ["Authorization"]')
    bank.is_down = False
    got = retry(relay)
    assert got.verdict == (504, "in-doubt") and "401" in got.body and "renewed_headers" in got.body
    assert (bank.refused, bank.paid) == (1, {})


def test_resends_take_a_retrys_token_where_that_is_declared(payer):
    relay, bank = payer('renewed_headers = ["Authorization"]')
    bank.is_down = False
    wait_for(lambda: bank.refused >= 2, "resends with the old token")
    assert (retry(relay).verdict, bank.paid, relay.calls()) == ((201,), {"pay": 1}, [])


def test_requests_oauthlib_pays_once_while_tokens_expire_and_hosts_die(cluster, tmp_path):
    root, packages = tmp_path / "root", Path("/usr/lib/python3/dist-packages")
    output(EXAMPLES / "python/make-root", root)
    needed = "requests requests_oauthlib oauthlib urllib3 idna certifi charset_normalizer chardet six.py"
    output("cp", "-rL", "--parents", *(packages / name for name in needed.split()), root)
    output("cp", SOURCES / "oauth_payer.py", root)
    with OauthBank(cluster, tmp_path) as bank:
        reconfigure(cluster, bank.outlet("bank", KEYS + 'renewed_headers = ["Authorization"]'))
        bank.scripts["/v1/token"] = [lambda request: time.sleep(2) or bank.give_token(request), BREAK]
        # That library does not escape the secret, as RFC 6749 asks.
        service = Service(cluster, "/usr/bin/python3", "--root", root, "--memory", 256, "--outlet", "bank",
                          "--concurrency", 8, "--env", f"SECRET={SECRET.replace('+', '%2B')}",
                          "--env", "OAUTHLIB_INSECURE_TRANSPORT=1", "--", "/oauth_payer.py")
        pay_through_faults(cluster, service.name, bank, lambda body: service.ask(body.encode()).status)
