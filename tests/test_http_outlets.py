"""Calls to an HTTPS service, from a real guest. The simulator has the schedules of their rules."""

import hashlib
import itertools
import json
import os
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from declarations import BETWEEN_REQUESTS
from harness import CommandFailed, wait_for
from https_receiver import BREAK, TOKEN, Gate, Receiver, make_certificate, reconfigure, response
from test_files import fail_over
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, owed, refusal
from test_restart import REFUSED, keel
from test_services import Service

MIB = 1 << 20
NUMBERS = itertools.count()


class Relay(Service):
    def __init__(self, cluster, program, *options, receiver=None):
        super().__init__(cluster, program, "--memory", 128, "--concurrency", 64,
                         *(options or ["--outlet", "plain", "--outlet", "keyed"]))
        self.receiver = receiver

    def place(self, *script, outlet="plain"):
        """A path of its own at the receiver."""
        path = f"/p{next(NUMBERS)}?to=a%20b"
        self.receiver.scripts["/v1" + path] = list(script)
        return SimpleNamespace(path=f"/{outlet}{path}", arrivals=self.receiver.arrivals["/v1" + path])

    def moved(self, to, status=308):
        """A place that keeps redirecting to another."""
        _, outlet, path = to.path.split("/", 2)
        return self.place(*[response(status, b"", f"Location: /v1/{path}")] * 9, outlet=outlet)

    def call(self, place, method="POST", body="pay", key=None, **order):
        order |= {"path": getattr(place, "path", place), "method": method, "body": body}
        got = self.json(json.dumps(order | ({"headers": {"Idempotency-Key": key}} if key else {})).encode())
        return SimpleNamespace(**got, verdict=(got["status"], *got["headers"].get("Keel-Error", [])))

    def call_and_leave(self, place, key=None, keep=False, reads=0, is_retry=False):
        """It reads only so many bytes of the response."""
        head = f"POST /swaps{place.path} HTTP/1.1\r\n" + (f"Idempotency-Key: {key}\r\n" if key else "")
        head += "Keel-Retry: true\r\n" if is_retry else ""
        order = {"raw": True, "keep": keep, "reads": reads, "body": head + "Content-Length: 3\r\n\r\npay"}
        self.json(json.dumps(order).encode())
        wait_for(lambda: place.arrivals, "the call to arrive")

    def declare_safe_to_end(self):
        """That is true of it but for `call_and_leave`."""
        self.cluster.keel("vm", "set", self.name, *BETWEEN_REQUESTS)

    def calls(self):
        return self.cluster.keel("vm", "calls", self.name)["calls"]

    def await_answers(self):
        self.cluster.wait_for_vm(self.name, lambda vm: vm["open_calls"] == 0 and vm["program"])


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "relay"
    output(GO, "build", "-o", path, SOURCES / "relay.go")
    return path


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture
def receiver(c, tmp_path_factory):
    with Receiver(c, tmp_path_factory.mktemp("receiver")) as started:
        yield started.add_outlets()


@pytest.fixture
def relay(c, receiver, program):
    started = Relay(c, program, receiver=receiver)
    yield started
    keel(c, "vm", "delete", started.name, "--accept-loss")


def test_requests_and_responses_pass_whole(relay):
    place = relay.place(response(418, b"tea", "Set-Cookie: a=1", "Set-Cookie: b=2", "Keel-Error: forged"))
    got = relay.call(place, "PUT", headers={"X-Mine": "1", "Authorization": "the program's"})
    assert (got.verdict, got.body, got.headers["Set-Cookie"]) == ((418,), "tea", ["a=1", "b=2"])
    [seen] = place.arrivals
    assert (seen.method, seen.body, seen.headers["X-Mine"]) == ("PUT", b"pay", "1")
    assert seen.headers.get_all("Authorization") == [TOKEN] and "Idempotency-Key" not in seen.headers

    elsewhere = relay.place()
    moved = relay.call(relay.place(response(307, b"", f"Location: /v1{elsewhere.path[6:]}")))
    assert moved.status == 307 and not elsewhere.arrivals
    for answer in (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n0\r\n\r\n",
                   b"HTTP/1.1 103 Early Hints\r\n\r\n" + response(200, b"ab"), b"HTTP/1.0 200 OK\r\n\r\nab"):
        assert relay.call(relay.place(answer), "GET", "").body == "ab"
    head = relay.call(relay.place(b"HTTP/1.1 200 OK\r\nContent-Length: 9000000\r\n\r\n"), "HEAD", "")
    assert (head.status, head.headers["Content-Length"]) == (200, ["9000000"])
    assert relay.call(relay.place(b"HTTP/1.1 204 No Content\r\n\r\n"), "DELETE", "").verdict == (204,)

    # Equal calls are separate ones while the program has each outcome.
    again = relay.place(outlet="keyed")
    assert [relay.call(again).status for _ in range(3)] == [201] * 3
    assert len({seen.headers["Idempotency-Key"] for seen in again.arrivals}) == 3


def test_bodies_may_have_a_mebibyte_each_way(relay):
    large = os.urandom(MIB)
    for chunked in (False, True):
        place = relay.place(response(200, large))
        got = relay.call(place, body="0123456789abcdef", repeat=MIB // 16, chunked=chunked)
        assert got.sha256 == hashlib.sha256(large).hexdigest()
        assert relay.call(place, body="x", repeat=MIB + 1, chunked=chunked).verdict == (413, "invalid")
        assert [seen.body for seen in place.arrivals] == [b"0123456789abcdef" * (MIB // 16)]
    for method, listed in (("GET", []), ("POST", [("in_doubt", 200)])):
        assert relay.call(relay.place(response(200, large + b"!")), method).verdict == (502, "too-large")
        assert [(call["state"], call["status"]) for call in relay.calls()] == listed


def test_a_call_cannot_leave_its_outlet(c, relay, receiver, program):
    before = sum(map(len, receiver.arrivals.values()))
    for path in ("/plain/../admin", "/plain/a/%2e%2E/%2e%2e/admin", "/plain/..%2fadmin"):
        assert relay.call(path).verdict == (400, "invalid")
    assert relay.call("/plain/x", "TRACE").verdict == (400, "invalid")
    assert [relay.call(path).status for path in ("", "/default/x", "/plainer/x")] == [404] * 3
    assert sum(map(len, receiver.arrivals.values())) == before
    assert "HTTP port" in keel(c, "vm", "create", "job", "--program", program, "--outlet", "plain").stderr


def test_calls_run_side_by_side(relay):
    everyone = threading.Barrier(48, timeout=60)
    place = relay.place(*[lambda _: response(201, b"%d" % everyone.wait())] * everyone.parties)
    with ThreadPoolExecutor(everyone.parties) as pool:
        answers = pool.map(lambda n: relay.call(place, body=f"pay {n}").body, range(everyone.parties))
        assert sorted(map(int, answers)) == list(range(everyone.parties))


def test_credentials_are_read_again_and_reach_only_the_service(c, relay, receiver, tmp_path):
    def echo(request):
        return response(401, b"no such token: " + request.headers["Authorization"].split()[1].encode())

    second = "Bearer second-token-0123456789"
    place = relay.place(echo, echo, BREAK)
    try:
        (receiver.folder / "token").write_text(second + "\nX-More: 1\n")
        reconfigure(c, said="must have the value of Authorization")
        assert relay.call(place, key="k").body == "no such token: " + "*" * 22
        (receiver.folder / "token").write_text(second)
        reconfigure(c)
        assert [relay.call(place).status for _ in range(2)] == [401, 504]
    finally:
        (receiver.folder / "token").write_text(TOKEN)
        reconfigure(c)
    assert [seen.headers["Authorization"] for seen in place.arrivals] == [TOKEN, second, second]
    c.keel("vm", "export", relay.name, tmp_path / "export")
    files = [*(tmp_path / "export").iterdir(), *c.directory.rglob("*.log"), *c.directory.rglob("*.jsonl")]
    assert not [file for file in files if b"-token-0123456789" in file.read_bytes()]
    assert "-token-" not in json.dumps(relay.calls())


def test_an_outlet_may_have_tls_1_2_a_client_certificate_and_lasting_connections(c, program, tmp_path):
    with Receiver(c, tmp_path) as strict:
        make_certificate(tmp_path, "client", strict.ip)
        strict.tls.maximum_version = ssl.TLSVersion.TLSv1_2
        strict.tls.verify_mode = ssl.CERT_REQUIRED
        reconfigure(c, strict.table("strict", f'certificate = "{tmp_path}/client.pem"\n'
                                              f'key = "{tmp_path}/client.key"\nidle_s = 600'))
        relay = Relay(c, program, "--outlet", "default", "--outlet", "strict", receiver=strict)
        place = relay.place(outlet="strict")
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(relay.call, place)
            c.wait_for_vm(relay.name, lambda vm: "calls wait for the outlet strict" in vm["reason"])
            strict.tls.load_verify_locations(tmp_path / "client.pem")
            assert waiting.result().status == 201
        assert [relay.call(place).status for _ in range(10)] == [201] * 10
        assert len({seen.peer for seen in place.arrivals}) <= len(c.hosts)
        relay.declare_safe_to_end()
        c.keel("vm", "delete", relay.name)


def test_a_call_in_doubt_is_listed_until_it_is_resolved(c, relay):
    place = relay.place(BREAK)
    assert relay.call(place, body="pay \x1b[31m").verdict == (504, "in-doubt")
    c.keel("vm", "move", relay.name)
    relay.declare_safe_to_end()
    relay.restart()
    assert relay.call(place, body="pay \x1b[31m").verdict == (409, "duplicate")
    [call] = relay.calls()
    assert (call["state"], call["body"], "/plain" + call["path"]) == ("in_doubt", "pay \x1b[31m", place.path)
    shown = keel(c, "vm", "calls", relay.name).stdout
    assert call["id"] in shown and "\x1b" not in shown
    assert "keel vm calls" in keel(c, "status").stdout
    assert sum(c.metric(host, "keel_calls_in_doubt") for host in c.hosts) == 1
    assert keel(c, "vm", "delete", relay.name).returncode == REFUSED
    for wrong in (["1.x", "--as", "sent"], ["99.1", "--as", "sent"], [call["id"]]):
        assert keel(c, "vm", "calls", relay.name, "--resolve", *wrong).returncode != 0

    wait_for(lambda: keel(c, "vm", "calls", relay.name, "--resolve", call["id"], "--as", "not-sent"
                          ).returncode == 0, "the host that sent it to answer")
    assert (relay.calls(), len(place.arrivals)) == ([], 1)
    assert relay.call(place, body="pay \x1b[31m").status == 201


def test_a_resend_has_the_same_key_and_bytes(relay):
    place = relay.place(BREAK, response(409), response(429, b"", "Retry-After: 1"), outlet="keyed")
    assert relay.call(place).verdict == (201,)
    assert len(place.arrivals) == 4 and len({(str(seen.headers), seen.body) for seen in place.arrivals}) == 1
    own = relay.place(BREAK, outlet="keyed")
    assert relay.call(own, key="mine").verdict == (201,)
    assert [seen.headers.get_all("Idempotency-Key") for seen in own.arrivals] == [["mine"]] * 2


def test_a_failover_treats_each_kind_of_call_by_its_rule(c, relay):
    gate = Gate()
    kinds = [(relay.place(gate), "POST"), (relay.place(gate, outlet="keyed"), "POST"),
             (relay.place(gate), "GET")]
    with ThreadPoolExecutor() as pool:
        waiting = [pool.submit(relay.call, *kind) for kind in kinds]
        wait_for(lambda: all(place.arrivals for place, _ in kinds), "the calls to arrive")
        fail_over(c, relay.name)
        assert [call.result().verdict for call in waiting] == [(504, "in-doubt"), (201,), (201,)]
    gate.open()
    assert [len(place.arrivals) for place, _ in kinds] == [1, 2, 2]


def test_the_old_holder_passes_an_outcome_on_and_may_not_stop_before(c, relay):
    gate = Gate(response(404, b"x" * MIB))
    place = relay.place(gate)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(relay.call, place)
        wait_for(lambda: place.arrivals, "the call to arrive")
        [old] = relay.calls()[0]["senders"]
        assert "without a key" in c.get(f"/v1/hosts/{old}/ok-to-stop")["reason"]
        c.keel("vm", "move", relay.name)
        wait_for(lambda: f"these VMs: {relay.name}; see" in c.get(f"/v1/hosts/{old}/ok-to-stop")["reason"],
                 "a refusal for the call")
        gate.open()
        assert waiting.result().verdict == (404,)
    wait_for(lambda: c.get(f"/v1/hosts/{old}/ok-to-stop")["ok"], "leave to stop")
    assert (len(place.arrivals), relay.calls()) == (1, [])


@pytest.mark.parametrize("keep", [False, True])
def test_an_unread_outcome_is_owed_and_its_retry_is_refused(c, relay, program, keep):
    place = relay.place()
    relay.call_and_leave(place, keep=keep)
    relay.await_answers()
    relay.declare_safe_to_end()  # Keel can see that it is false.
    assert refusal(c, relay.name, program=program) == "swaps_owed"
    assert relay.call(place).verdict == (409, "duplicate")
    [debt] = owed(c, relay.name)["swaps"]
    assert (debt["key"], debt["value"], debt["outcome"]) == ("POST " + place.path[6:], "pay", "made")
    acknowledge(c, relay.name)
    assert (relay.call(place).status, len(place.arrivals)) == (201, 2)


def test_a_key_fetches_the_outcome_for_the_program_or_its_successor(c, relay):
    first = relay.place(response(402, b"no funds"))
    relay.call_and_leave(first, key="one")
    assert relay.call(first, body="other", key="one").verdict == (504, "key-reused")
    assert relay.call(first, key="one").body == "no funds"
    relay.declare_safe_to_end()
    relay.restart("--restart", "always", "--reconciles")

    gate = Gate()
    second = relay.place(gate)
    relay.call_and_leave(second, key="two")
    relay.put(b'{"exit": 3}')
    c.wait_for_vm(relay.name, lambda vm: vm["program"]["restarts"] == 1 and vm["owed_swaps"] == 1)
    gate.open()
    wait_for(lambda: owed(c, relay.name)["swaps"][0]["outcome"] == "made", "the call's outcome")
    assert relay.call(second, key="two").verdict == (201,)
    assert (len(first.arrivals), len(second.arrivals)) == (1, 1)


def test_a_busy_service_restarts_without_an_operator(c, relay):
    relay.declare_safe_to_end()
    place, stop = relay.place(), threading.Event()

    def keep_paying(_):
        return [relay.call(place, body=f"pay {next(NUMBERS)}").status for _ in iter(stop.is_set, True)]

    with ThreadPoolExecutor() as pool:
        payers = pool.map(keep_paying, range(4))
        try:
            wait_for(lambda: len(place.arrivals) > 20, "some calls")
            relay.restart("--env", "V=2")
        finally:
            stop.set()
        assert sum(payers, []) == [201] * len(place.arrivals)
    assert c.vm(relay.name)["owed_swaps"] == 0


def test_a_copy_is_held_until_its_calls_are_accepted(c, relay, tmp_path):
    gate = Gate()
    place = relay.place(gate, outlet="keyed")
    relay.call_and_leave(place)
    c.keel("vm", "export", relay.name, tmp_path / "export")
    gate.open()
    assert "--calls --beside-original" in keel(c, "vm", "import", "copy", tmp_path / "export").stdout
    for too_little in (["--calls"], ["--beside-original"], ["--calls", "--replace"]):
        with pytest.raises(CommandFailed):
            c.keel("vm", "accept", "copy", *too_little)
    c.keel("vm", "delete", relay.name, accept_loss=True)
    assert keel(c, "vm", "accept", "copy").returncode == REFUSED
    c.keel("vm", "accept", "copy", calls=True)
    c.keel("vm", "start", "copy")
    relay.name = "copy"
    [call] = relay.calls()
    assert (call["state"], call["key"]) == ("in_doubt", place.arrivals[0].headers["Idempotency-Key"])
    assert (relay.call(place).status, relay.call(place, body="new").status) == (409, 201)


def test_a_copy_replaces_an_original_whose_credentials_are_withdrawn(c, relay, tmp_path):
    c.keel("vm", "export", relay.name, tmp_path / "export")
    assert "--replace --withdrawn" in keel(c, "vm", "import", "heir", tmp_path / "export").stdout
    assert keel(c, "vm", "accept", "heir", "--replace", "--withdrawn").returncode == REFUSED
    report = c.keel("vm", "accept", "heir", calls=True)
    assert (report["held"], report["original_may_run"]) == (False, False)


@pytest.fixture
def forking(c, receiver, tmp_path):
    output("cc", "-static", "-o", tmp_path / "forking", SOURCES / "forked_caller.c")
    started = Relay(c, "/forking", "--root", tmp_path, "--outlet", "plain", receiver=receiver)
    yield started
    keel(c, "vm", "delete", started.name, "--accept-loss")


def test_an_outcome_is_owed_if_the_worker_that_read_it_crashes(c, forking):
    place = forking.place()
    forking.ask(path=place.path)
    [debt] = owed(c, forking.name)["swaps"]
    assert (debt["key"], debt["outcome"]) == ("POST " + place.path[6:], "made")
    forking.ask(path=place.path)
    assert len(place.arrivals) == 1


def test_a_rehearsal_makes_no_call(forking):
    place = forking.place()
    with pytest.raises(CommandFailed, match="not-sent"):
        forking.restart("--env", f"FIRST_CALL={place.path}")
    assert not place.arrivals
    forking.restart("--env", f"FIRST_CALL={place.path}", "--up-after", 0)
    wait_for(lambda: place.arrivals, "the call to arrive")


def test_doctor_connects_to_each_outlet_and_sends_nothing(c, receiver, tmp_path):
    make_certificate(tmp_path, "service", receiver.ip)
    config = c.directory / "servers/h1/for-doctor.toml"
    config.write_text(config.with_name("keeld.toml").read_text() + receiver.table("untrusted").replace(
        f"{receiver.folder}/service.pem", f"{tmp_path}/service.pem"))
    before = sum(map(len, receiver.arrivals.values()))
    checks = json.loads(keel(c, "--json", "doctor", "--config", config).stdout)["checks"]
    verdicts = {check["check"]: check["verdict"] for check in checks}
    assert [verdicts[f"outlet {name}"] for name in ("plain", "keyed", "untrusted")] == ["ok", "ok", "failed"]
    assert sum(map(len, receiver.arrivals.values())) == before
