"""What a program gets of a receiver's response, and what an operator may then say of the call."""

import gzip
import json
import ssl
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_http_outlets as outlets
import test_vm_outlets as vm_outlets
from harness import wait_for
from https_receiver import TOKEN, Cut, Gate, Receiver, make_certificate, reconfigure, response
from test_http_outlets import MIB, Relay
from test_restart import REFUSED, keel

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay
callee_program, pair = vm_outlets.callee_program, vm_outlets.pair


def resolve_as_not_sent(c, vm, *options):
    [call] = c.keel("vm", "calls", vm)["calls"]
    return keel(c, "vm", "calls", vm, "--resolve", call["id"], "--as", "not-sent", *options)


def test_a_body_without_a_length_ends_only_with_close_notify(c, relay):
    whole = b"HTTP/1.0 200 OK\r\n\r\namount=125000"
    keyed = relay.place(Cut(whole[:-3]), whole, outlet="keyed")
    assert (relay.call(keyed).body, len(keyed.arrivals)) == ("amount=125000", 2)
    assert relay.call(relay.place(Cut(whole[:-3]))).verdict == (504, "in-doubt")
    assert "the status 200" in resolve_as_not_sent(c, relay.name).stderr
    assert "the status 200" in resolve_as_not_sent(c, relay.name, "--without-proof").stderr


def test_a_201_is_remembered_through_a_move(c, receiver, program):
    reconfigure(c, receiver.table("brief", 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 20'))
    relay, gate = Relay(c, program, "--outlet", "brief", receiver=receiver), Gate(response(502))
    c.wait_until_protected(relay.name)
    place = relay.place(Cut(response()[:-3]), gate, *[response(502)] * 99, outlet="brief")
    relay.call_and_leave(place, key="k")
    wait_for(lambda: len(place.arrivals) == 2, "the resend")
    c.keel("vm", "move", relay.name)
    gate.open()
    wait_for(lambda: relay.calls()[0]["state"] == "in_doubt", "the doubt", 60)
    assert "the status 201" in resolve_as_not_sent(c, relay.name, "--without-proof").stderr


def test_a_redirect_leads_back_through_the_outlet_or_names_its_service(relay, receiver):
    origin = f"https://{receiver.ip}:{receiver.server_address[1]}"

    def location(given):
        return relay.call(relay.place(response(303, b"", f"location: {given}"))).headers["Location"][0]

    for inside in ("/v1/receipts/1?a=b", origin + "/v1/receipts/1?a=b", "receipts/1?a=b"):
        assert location(inside).startswith("http://127.0.0.1:")
        assert location(inside).endswith("/swaps/plain/receipts/1?a=b")
    assert location("/v1/receipts?filter[id]=1").endswith("/swaps/plain/receipts?filter%5Bid%5D=1")
    for outside in ("/v10/receipts", "/swaps/keyed/x"):
        assert location(outside) == origin + outside
    assert location("https://bank.example/v1/approve") == "https://bank.example/v1/approve"


def test_no_part_of_a_configured_header_reaches_the_program(c, receiver, program):
    table = receiver.table("quoting").split("headers =")[0]
    reconfigure(c, table + """headers.Authorization = 'Token token="secret-one", account="secret-two"'
                              headers.X-Api-Key = "secret-three== acct7"
                              headers.Accept = "application/json"
                              headers.X-Tenant = { public = "harbourline" }\n""")

    def quote(request):
        text = b"secret-one secret-two secret-three application/json harbourline"
        if "gzip" in request.headers["Accept-Encoding"]:
            return response(403, gzip.compress(text), "Content-Encoding: gzip")
        return response(403, text)

    relay = Relay(c, program, "--outlet", "quoting", receiver=receiver)
    got = relay.call(relay.place(quote, outlet="quoting"))
    assert got.body == "********** ********** ************ application/json harbourline"
    keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_a_response_that_is_compressed_unasked_carries_no_credential(relay):
    text = f"bad: {TOKEN}".encode()
    packed = gzip.compress(text)
    chunked = b"HTTP/1.1 403 No\r\nTransfer-Encoding: gzip, chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
    for answer in (response(403, packed, "Content-Encoding: GZIP"), chunked % (len(packed), packed),
                   response(403, gzip.compress(packed), "Content-Encoding: gzip, gzip"),
                   response(403, text, "Content-Encoding: none")):
        got = relay.call(relay.place(answer))
        assert (got.verdict, got.body) == ((403,), "bad: " + "*" * len(TOKEN))
    for answer in (response(200, zlib.compress(text), "Content-Encoding: deflate"),
                   response(200, gzip.compress(bytes(MIB + 1)), "Content-Encoding: gzip")):
        got = relay.call(relay.place(answer), "GET", "")
        assert got.verdict == (502, "too-large") and "compressed" in got.body


def test_a_waiting_call_is_refused_when_its_outlet_changes_its_kind(c, receiver, program):
    before = receiver.table("moving").replace("service.pem", "other.pem")
    (receiver.folder / "other.pem").write_bytes((c.directory / "ca.pem").read_bytes())
    reconfigure(c, before)
    relay = Relay(c, program, "--outlet", "moving", receiver=receiver)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, "/moving/pay")
        try:
            wait_for(relay.calls, "the call to wait")
            for config in c.directory.glob("servers/*/keeld.toml"):
                config.write_text(config.read_text().replace(before, ""))
            reconfigure(c, '[outlets.moving]\nkind = "vm"\nvm = "books"\n')
            assert waiting.result(60).verdict == (503, "not-sent")
        finally:
            keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_a_call_that_another_vm_has_answered_was_sent(c, pair):
    assert pair.call(f"/?size={MIB + 1}").verdict == (502, "too-large")
    assert resolve_as_not_sent(c, pair.caller.name, "--without-proof").returncode == REFUSED


def test_a_copy_asks_the_callee_about_its_originals_call(c, pair, tmp_path):
    pair.call_and_leave("held")
    c.keel("vm", "export", pair.caller.name, tmp_path / "export")
    c.keel("vm", "delete", pair.caller.name, accept_loss=True)
    pair.caller.name += "-copy"
    keel(c, "vm", "import", pair.caller.name, tmp_path / "export")
    assert "may still run it" in resolve_as_not_sent(c, pair.caller.name).stderr


def test_a_callee_that_knows_nothing_of_a_copys_call_gives_no_proof(c, pair, tmp_path):
    assert pair.call("/?tag=first").status == 200
    c.keel("vm", "stop", pair.callee.name)
    request = f"POST /swaps/{pair.outlet}/ HTTP/1.1\r\nContent-Length: 3\r\n\r\npay"
    pair.caller.json(json.dumps({"raw": True, "body": request}).encode())
    wait_for(lambda: any("stopped" in call["why"] for call in pair.caller.calls()), "the call to wait")
    c.keel("vm", "export", pair.caller.name, tmp_path / "export")
    c.keel("vm", "delete", pair.caller.name, accept_loss=True)
    c.keel("vm", "start", pair.callee.name)
    pair.caller.name += "-copy"
    keel(c, "vm", "import", pair.caller.name, tmp_path / "export")
    check_needs_the_operators_word(c, pair.caller.name)


def test_a_call_waits_while_its_certificate_is_revoked(c, program, tmp_path):
    (tmp_path / "index").touch()
    (tmp_path / "ca.cnf").write_text("[ca]\ndefault_ca=d\n[d]\ndatabase=index\ndefault_md=sha256\n"
                                     "default_crl_days=9\ncertificate=client.pem\nprivate_key=client.key\n")
    with Receiver(c, tmp_path) as strict, ThreadPoolExecutor() as pool:
        make_certificate(tmp_path, "client", strict.ip)
        for step in (["-revoke", "client.pem"], ["-gencrl", "-out", "crl.pem"]):
            subprocess.run(["openssl", "ca", "-config", "ca.cnf", *step], cwd=tmp_path, check=True)
        for name in ("client.pem", "crl.pem"):
            strict.tls.load_verify_locations(tmp_path / name)
        strict.tls.verify_mode = ssl.CERT_REQUIRED
        strict.tls.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        reconfigure(c, strict.table("revoking", f'certificate = "{tmp_path}/client.pem"\n'
                                                f'key = "{tmp_path}/client.key"'))
        relay = Relay(c, program, "--outlet", "revoking", receiver=strict)
        waiting = pool.submit(relay.call, relay.place(outlet="revoking"))
        try:
            wait_for(lambda: any("revoked" in call["why"] for call in relay.calls()), "the refusal")
        finally:
            strict.tls.verify_flags &= ~ssl.VERIFY_CRL_CHECK_LEAF
        assert waiting.result().status == 201
        keel(c, "vm", "delete", relay.name, "--accept-loss")


def test_another_vms_redirect_leads_back_through_its_outlet(pair):
    got = pair.call("/?raw=" + response(303, b"", "Location: /receipts/1").hex())
    assert got.headers["Location"][0].endswith(f"/swaps/{pair.outlet}/receipts/1")


@pytest.mark.parametrize("status", [201, 202])
def test_any_responses_location_leads_back_through_its_outlet(relay, pair, status):
    answer = response(status, b"", "Location: /v1/payments/1")
    assert relay.call(relay.place(answer)).headers["Location"][0].endswith("/swaps/plain/payments/1")
    assert pair.call("/?raw=" + answer.hex()).headers["Location"][0].endswith(f"/{pair.outlet}/v1/payments/1")


@pytest.mark.parametrize("answer", [response(200, b"", *[f"Set-Cookie: c{n}={'x' * 3000}" for n in range(6)]),
                                    b"SSH-2.0\r\n\r\n"], ids=["large-head", "no-http"])
def test_a_read_whose_response_cannot_be_read_is_not_sent_for_ever(relay, answer):
    place = relay.place(answer)
    assert (relay.call(place, "GET", "").verdict, len(place.arrivals)) == ((502, "too-large"), 1)


def test_a_copys_call_counts_as_sent_once_its_callee_has_forgotten_it(c, pair, tmp_path):
    pair.call_and_leave("held")
    c.keel("vm", "export", pair.caller.name, tmp_path / "export")
    [request] = c.keel("vm", "requests", pair.callee.name)["requests"]
    pair.callee.ask(path="/release?tag=held")
    assert pair.fetch("held").status == 200
    c.keel("vm", "delete", pair.caller.name, accept_loss=True)
    wait_for(lambda: keel(c, "vm", "forget", pair.callee.name, request["client"]).returncode == 0, "forget")
    pair.caller.name += "-copy"
    keel(c, "vm", "import", pair.caller.name, tmp_path / "export")
    assert "no longer knows" in resolve_as_not_sent(c, pair.caller.name).stderr


def test_an_abandoned_call_that_still_runs_was_sent(c, pair):
    pair.call_and_leave("held")
    [request] = c.keel("vm", "requests", pair.callee.name)["requests"]
    c.keel("vm", "abandon", pair.callee.name, "--client", request["client"])
    wait_for(lambda: pair.caller.calls()[0]["state"] == "in_doubt", "the doubt")
    assert resolve_as_not_sent(c, pair.caller.name).returncode == REFUSED


def check_needs_the_operators_word(c, vm):
    refused = resolve_as_not_sent(c, vm)
    assert refused.returncode == REFUSED and "--without-proof" in refused.stderr
    assert resolve_as_not_sent(c, vm, "--without-proof").returncode == 0


def test_a_callee_that_hangs_up_gives_no_proof(c, pair):
    assert pair.call("/?tag=mute&raw", key="mute").verdict == (504, "in-doubt")
    check_needs_the_operators_word(c, pair.caller.name)


def test_a_copy_has_no_proof_of_what_its_original_was_told(c, relay, tmp_path):
    gate = Gate()
    relay.call_and_leave(relay.place(gate), key="k")
    c.keel("vm", "export", relay.name, tmp_path / "export")
    gate.open()
    relay.await_answers()
    c.keel("vm", "delete", relay.name, accept_loss=True)
    relay.name += "-copy"
    keel(c, "vm", "import", relay.name, tmp_path / "export")
    check_needs_the_operators_word(c, relay.name)


def test_a_host_that_crashed_with_the_answer_gives_no_proof(start_cluster, program, tmp_path):
    c, gate = start_cluster(hosts=3, racks=3, lease_members=1), Gate()
    with Receiver(c, tmp_path) as receiver:
        relay = Relay(c, program, receiver=receiver.add_outlets())
        c.wait_until_protected(relay.name)
        relay.call_and_leave(relay.place(gate), key="k")
        [sender] = relay.calls()[0]["senders"]
        c.dev("partition", sender)
        gate.open()
        c.dev("kill", sender)
        c.wait_for_vm(relay.name, lambda vm: vm["calls_in_doubt"], via=sorted(set(c.hosts) - {sender}))
        c.dev("heal")
        c.dev("restart", sender)
        wait_for(lambda: "may still send" not in resolve_as_not_sent(c, relay.name).stderr, "its return")
        assert relay.calls()
        check_needs_the_operators_word(c, relay.name)


@pytest.mark.parametrize("status", [302, 303])
def test_a_call_whose_redirect_was_cut_short_was_sent(c, relay, status):
    place = relay.place(Cut(response(status, b"see the receipt", "Location: /v1/receipt")[:-3]))
    assert relay.call(place, key="k").verdict == (504, "in-doubt")
    resolved = resolve_as_not_sent(c, relay.name)
    relay.call(place, key="k")
    assert (resolved.returncode, len(place.arrivals)) == (REFUSED, 1)


@pytest.mark.parametrize("answer", [
    response()[:-2], response()[:14],
    b"HTTP/1.1 201 Created\r\nTransfer-Encoding: chunked\r\n\r\n2\r\npa\r\n" + response(500),
    response(201, b"paid", *[f"Set-Cookie: c{n}={'x' * 3000}" for n in range(6)]),
], ids=["stalled-body", "stalled-head", "error-page-in-chunks", "large-head"])
def test_a_call_that_got_201_was_sent_whatever_followed(c, receiver, program, answer):
    reconfigure(c, receiver.table("hasty").replace("timeout_s = 300", "timeout_s = 5"))
    relay = Relay(c, program, "--outlet", "hasty", receiver=receiver)
    place = relay.place(answer, outlet="hasty")
    assert relay.call(place, key="k").verdict == (504, "in-doubt")
    refused = resolve_as_not_sent(c, relay.name, "--without-proof")
    relay.call(place, key="k")
    assert (refused.returncode, len(place.arrivals)) == (REFUSED, 1)
    assert "the status 201" in refused.stderr


@pytest.mark.parametrize("status", [502, 409])
def test_a_cut_redirect_outlasts_the_statuses_of_resends(c, receiver, program, status):
    reconfigure(c, receiver.table("brief", 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 8'))
    relay = Relay(c, program, "--outlet", "brief", receiver=receiver)
    first = Cut(response(302, b"your receipt", "Location: /v1/receipt")[:-3])
    place = relay.place(first, *[response(status)] * 99, outlet="brief")
    assert relay.call(place, key="k").verdict == (504, "in-doubt")
    check_needs_the_operators_word(c, relay.name)
