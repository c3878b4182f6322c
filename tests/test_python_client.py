"""keel_client against real hosts, and a scripted one for answers that those give only by chance."""

import base64
import json
import os
import re
import sqlite3
import ssl
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, nullcontext, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import keel_client
from harness import BUILD, CommandFailed, keel, wait_for
from keel_client import (Busy, Client, Conflict, Forbidden, Invalid, JournalError, NotFound, OutcomeUnknown,
                         Profile, TooLarge, TooOld, Unavailable)


def settled_at_bank(cluster):
    """The reply that each key's instruction must have got. One that ran twice was refused the second time."""
    applied = [entry for entry in cluster.audit() if entry["kind"] == "applied"]
    assert all(entry["swapped"] for entry in applied)
    return {base64.b64decode(entry["key"]).decode(): b"settled %d" % entry["number"] for entry in applied}


def test_many_requests_in_flight_run_once_through_a_crash_a_freeze_and_moves(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    replies, stop = {}, threading.Event()

    def pay(inbox, thread):
        while not stop.is_set():
            keys = [f"{thread}-{len(replies)}-{i}" for i in range(50)]
            futures = [inbox.submit(f"settle {key} paid") for key in keys]
            replies.update({key: future.result() for key, future in zip(keys, futures)})

    def progress():
        enough = len(replies) + 1000
        wait_for(lambda: len(replies) > enough or any(payer.done() for payer in payers), "replies")

    with Client(cluster.profile) as client, ThreadPoolExecutor() as pool, ExitStack() as ending:
        ending.callback(stop.set)
        inbox = client.inbox("teller", "branch", in_flight=128)
        payers = [pool.submit(pay, inbox, thread) for thread in range(4)]
        for kind in ("kill", "pause"):
            progress()
            fault = cluster.dev(kind, cluster.wait_until_protected("teller")["primary"])["fault"]
            progress()
            cluster.dev("heal", fault)
        for destination in (None, "h4"):
            cluster.wait_until_protected("teller")
            cluster.keel("vm", "move", "teller", to=destination)
            progress()
    assert [payer.result() for payer in payers] == [None] * 4
    assert len(cluster.events(kind="claimed", detail="failover")) >= 2
    assert replies == settled_at_bank(cluster)


@pytest.mark.network_faults
def test_a_primary_that_is_cut_off_but_still_takes_connections_is_left(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    with Client(cluster.profile) as client:
        inbox = client.inbox("teller", "branch")
        inbox.send("count")
        cluster.dev("partition", "h1")
        # h1 itself would give up only after 15 s.
        assert inbox.send("settle a paid", timeout=10) == b"settled 1"


@pytest.mark.network_faults
def test_a_primary_that_only_the_client_cannot_reach_is_reached_through_another_host(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    with Client(cluster.profile) as client:
        inbox = client.inbox("teller", "branch")
        inbox.send("count")
        ip, port = cluster.servers["h1"]["address"].split(":")
        wall = f"chain out {{ type filter hook output priority 0; ip daddr {ip} tcp dport {port} drop; }}"
        subprocess.run(["/usr/sbin/nft", f"table ip wall {{ {wall}; }}"], check=True)
        # If each had to find the way for itself, they would take 50 s.
        futures = [inbox.submit(f"settle {key} paid", timeout=10) for key in range(200)]
        assert {str(key): future.result() for key, future in enumerate(futures)} == settled_at_bank(cluster)


PAYER = """
import sys
from keel_client import Client
with Client(sys.argv[1]) as client:
    inbox = client.inbox("teller", "branch", journal=sys.argv[2])
    print(len(inbox.unfinished()), flush=True)
    futures = [inbox.submit(f"settle {n} paid", key=str(n)) for n in range(10_000)]
    for future in futures:
        print(future.result().decode(), flush=True)
"""


def test_a_process_that_is_killed_again_and_again_pays_each_key_once(cluster, tmp_path):
    """There are more keys than the VM remembers replies."""
    cluster.create_vm("teller")
    command = [sys.executable, "-c", PAYER, cluster.profile, tmp_path / "journal"]
    environment = os.environ | {"PYTHONPATH": str(Path(keel_client.__file__).parents[1])}
    unfinished, runs = 0, []
    for replies in (100, 3000, 6000, 9000, 10_000):
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as payer:
            unfinished += int(payer.stdout.readline())
            runs.append([payer.stdout.readline().strip() for _ in range(replies)])
            payer.kill()
    at_bank = settled_at_bank(cluster)
    assert unfinished > 0 and len(at_bank) == 10_000
    assert all(run == [at_bank[str(n)] for n in range(len(run))] for run in runs)


def test_an_unknown_outcome_is_learnt_by_resending(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    with Client(cluster.profile) as client:
        inbox = client.inbox("teller", "branch")
        cluster.dev("pause", "bank")
        with pytest.raises(OutcomeUnknown) as unknown:
            inbox.send("settle a paid", timeout=1)
        cluster.dev("heal")
        assert inbox.resend(unknown.value.request) == b"settled 1"
        assert inbox.send("count") == b"settled 1 refused 0"


@pytest.fixture
def teller(steady_cluster):
    steady_cluster.create_vm("teller")
    return steady_cluster


def test_a_new_process_without_a_journal_does_not_get_its_predecessors_reply(teller):
    replies = []
    for _ in range(2):
        with Client(teller.profile) as client:
            replies.append(client.inbox("teller", "forgetful").send(b"settle once \xff"))
    assert replies[0].startswith(b"settled") and replies[1].endswith(b"the key holds \xff")


def test_refusals_have_types_and_leave_the_key_free(teller, tmp_path):
    keel("cert", "issue", "branch", vm=["teller"], dir=teller.directory)
    branch = teller.directory / "clients/branch/profile.toml"
    with Client(branch) as client, Client(teller.profile) as operator:
        inbox = client.inbox("teller", "typed", journal=tmp_path / "journal")
        for error, send in [(TooLarge, lambda: inbox.send(b"x" * 70_000, key="a")),
                            (Invalid, lambda: inbox.send("count")),
                            (Invalid, lambda: inbox.send("count", key=uuid.uuid4())),
                            (Invalid, lambda: client.inbox("teller", "a/b c\r\n").send("count")),
                            (Invalid, lambda: client.call("GET", "/healthz HTTP/1.1\r\n")),
                            (Forbidden, lambda: client.inbox("other", "typed").send("count")),
                            (Forbidden, lambda: client.call("GET", "/v1/vms").json()),
                            (NotFound, lambda: operator.inbox("other", "typed").send("count"))]:
            with pytest.raises(error):
                send()
        assert inbox.unfinished() == []
        assert inbox.send("count", key="a").startswith(b"settled")
        assert operator.call("GET", "/v1/vms/teller").json()["state"] == "running"


def test_a_key_is_one_request_until_it_is_forgotten(teller, tmp_path):
    with Client(teller.profile) as client:
        inbox = client.inbox("teller", "keyed", journal=tmp_path / "journal")
        twins = [inbox.submit("settle twin paid", key="双子") for _ in range(5)]
        [reply] = {twin.result() for twin in twins}
        with pytest.raises(Conflict):
            inbox.send("settle twin unpaid", key="双子")
        inbox.forget(older_than_s=3600)
        assert inbox.send("settle twin paid", key="双子") == reply
        inbox.forget(older_than_s=0)
        assert inbox.send("settle twin paid", key="双子").startswith(b"refused")


def test_a_journal_is_private_has_one_user_and_is_never_another_file(teller, tmp_path):
    (tmp_path / "notes").write_text("not a database, though it is long enough to have a header " * 5)
    with closing(sqlite3.connect(tmp_path / "other")) as other:
        other.execute("CREATE TABLE mine (x)")
    before = [(tmp_path / name).read_bytes() for name in ("notes", "other")]
    for _ in ("new", "reopened"):
        with Client(teller.profile) as client:
            client.inbox("teller", "a", journal=tmp_path / "journal")
            assert {file.stat().st_mode & 0o077 for file in tmp_path.glob("journal*")} == {0}
            with pytest.raises(JournalError, match="has it open"):
                client.inbox("teller", "a", journal=tmp_path / "journal")
    with Client(teller.profile) as client:
        for name, why in [("journal", "belongs to client a of VM teller"), ("notes", "not a database"),
                          ("other", "not a Keel journal"), ("no/folder", "No such file")]:
            with pytest.raises(JournalError, match=why):
                client.inbox("teller", "b", journal=tmp_path / name)
    assert before == [(tmp_path / name).read_bytes() for name in ("notes", "other")]


def test_a_profile_may_come_from_windows_and_a_bad_one_says_why(teller):
    text, file = teller.profile.read_text(), teller.directory / "variant.toml"
    file.write_text("# Zürich 東京\n" + text, encoding="utf-8-sig", newline="\r\n")
    assert Profile.load(file).addresses == Profile.load(teller.profile).addresses
    for bad, why in [(text.encode("utf-16"), "UTF-8"), (text.replace("[hosts]", "[host]").encode(), "hosts"),
                     (text.replace(":7401", "").encode(), "IP:PORT"),
                     (text.replace("key.pem", "gone.pem").encode(), "gone.pem")]:
        file.write_bytes(bad)
        with pytest.raises(Invalid, match=why):
            Profile.load(file)


def test_a_streamed_answer_arrives_whole(teller):
    host = teller.vm("teller")["primary"]
    teller.send("teller", "settle streamed-answer paid")
    response = teller.call("GET", f"/v1/hosts/{host}/replicas/teller/export", via=[host], patience=30)
    assert response.header("Transfer-Encoding") == "chunked"
    assert len(response.body) > (BUILD / "guests/settle").stat().st_size / 10


SILENCE, HANG_UP, SLOW_REFUSAL, SLOW_REPLY = "silence", "hang up", "slow refusal", "slow reply"
NEW_VM, FAILED_RESTART = "vm is now another VM, with id 01", "the VM keeps its old program: it crashed"
ONLY_TRY = "too old, and a try that no host has repeated"


@pytest.fixture
def given_up():
    """The requests to a scripted host whose connections have ended unanswered."""
    return []


@pytest.fixture
def scripted(given_up, teller):
    """scripted(504, 200) gives a client of a host that answers so, and the paths that it was asked."""
    answers, asked, floor = [], [], [0]

    class Host(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            asked.append(self.path)
            answer = answers.pop(0) if answers[1:] else answers[0]
            if answer in (SILENCE, HANG_UP):
                self.close_connection = True
                with suppress(OSError):
                    answer == SILENCE and self.rfile.read()
                return given_up.append(self.path)
            if answer == SLOW_REFUSAL:
                time.sleep(0.05)
                answer = 429
            if answer == SLOW_REPLY:
                time.sleep(2)
                answer = 200
            message = answer if isinstance(answer, str) else "as scripted"
            reasons = {ONLY_TRY: "only_try", NEW_VM: "other_vm", FAILED_RESTART: "keeps_old_program"}
            floor[0] = int(self.path.rpartition("/")[2]) if answer == ONLY_TRY else floor[0]
            body = json.dumps({"message": message, "abandoned": 0, "reason": reasons.get(answer)}).encode()
            at_new_vm = 404 if self.headers["Keel-Vm-Id"] else 200
            answer = {NEW_VM: at_new_vm, FAILED_RESTART: 409, ONLY_TRY: 410}.get(answer, answer)
            self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%b" % (answer, len(body), body))

        do_POST = do_DELETE = do_PUT

        def do_GET(self):
            body = json.dumps({"id": "00c0ffee00c0ffee", "floor": floor[0], "last_number": floor[0]}).encode()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(*(teller.directory / "servers/h1" / name for name in ("certificate.pem", "key.pem")))
    with ExitStack() as stack:
        ip = teller.servers["h1"]["address"].partition(":")[0]
        server = stack.enter_context(ThreadingHTTPServer((ip, 0), Host))
        server.socket.listen(100)
        server.handle_error = lambda *_: None
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        stack.callback(server.shutdown)
        (teller.directory / "scripted.toml").write_text(
            re.sub(r"[0-9.]+:[0-9]+", f"{ip}:{server.server_port}", teller.profile.read_text()))

        def start(*script, tls=teller.tls):
            answers[:] = script
            return stack.enter_context(Client(Profile([f"{ip}:{server.server_port}"], tls))), asked
        yield start


@pytest.mark.parametrize("script, error", [
    ([429], Busy), ([409], Conflict), ([504, 409], Conflict), ([504, 410], TooOld), ([503, 404], NotFound),
    ([500], OutcomeUnknown), ([SILENCE], OutcomeUnknown), ([SLOW_REFUSAL], Busy),
    *(([doubt, refusal], OutcomeUnknown) for doubt in (504, HANG_UP, SILENCE) for refusal in (404, 429)),
], ids=str)
def test_a_refusal_is_reported_only_if_no_attempt_can_have_run(scripted, script, error):
    client, _ = scripted(*script)
    with pytest.raises(error):
        client.inbox("vm", "a", patience=10 if SILENCE not in script else 0.3).send("x", timeout=1.5)


@pytest.mark.parametrize("first_answer, numbers", [(429, 2), (HANG_UP, 1)])
def test_a_request_that_is_too_old_takes_a_new_number_only_if_no_host_can_have_taken_it(
        scripted, first_answer, numbers):
    client, asked = scripted(first_answer, ONLY_TRY, 200)
    with pytest.raises(TooOld) if numbers == 1 else nullcontext():
        client.inbox("vm", "a", patience=10).send("x")
    assert len(set(asked)) == numbers


def test_a_request_from_the_journal_is_in_doubt_and_its_end_is_remembered(scripted, tmp_path):
    client, asked = scripted(SILENCE)
    future = client.inbox("vm", "a", journal=tmp_path / "journal").submit("x", key="k")
    wait_for(lambda: asked, "the request")
    client.close()
    request = future.exception().request
    for status, error in [(404, OutcomeUnknown), (410, TooOld), (200, TooOld)]:
        with scripted(status)[0] as client:
            inbox = client.inbox("vm", "a", journal=tmp_path / "journal")
            assert inbox.unfinished() == ([] if status == 200 else [request])
            with pytest.raises(error):
                inbox.resend(request)
    assert set(asked) == {f"/v1/vms/vm/inbox/a/{request.number}"}


def test_many_requests_that_meet_silence_do_not_all_ask_again(scripted):
    client, asked = scripted(SILENCE)
    inbox = client.inbox("vm", "a", patience=0.25)
    for future in [inbox.submit("x", timeout=2) for _ in range(20)]:
        assert isinstance(future.exception(), OutcomeUnknown | Unavailable)
    assert len(set(asked)) < len(asked) <= 20 + 2 / 0.25


def test_requests_whose_connections_died_silently_do_not_queue_to_be_repeated(scripted):
    """As when their host has lost power and is back. One at a time, they would take 15 s."""
    client, _ = scripted(*[SILENCE] * 60, 200)
    inbox = client.inbox("vm", "a", patience=0.25)
    assert all(future.result() for future in [inbox.submit("x", timeout=10) for _ in range(60)])


@pytest.mark.timed
@pytest.mark.parametrize("script, target, waits", [
    ([SILENCE, 200], "/v1/vms/vm", True), ([503, 200], "/v1/vms/vm", False),
    ([SILENCE, 200], "/v1/vms/vm/inbox/a/1", False)], ids=str)
def test_a_call_returns_only_once_no_other_host_can_make_its_change(scripted, script, target, waits):
    client, _ = scripted(*script)
    began = time.monotonic()
    assert client.call("PUT", target, patience=0.3).status == 200
    assert (time.monotonic() - began >= 3.3) == waits


@pytest.mark.timed
def test_an_answered_request_leaves_no_attempt_open_at_a_silent_host(scripted, given_up):
    client, _ = scripted(SILENCE, 200)
    client.inbox("vm", "a", patience=0.3).send("x")
    wait_for(lambda: given_up, "the first attempt's end", timeout=0.8)


def test_the_timeout_counts_behind_the_requests_in_flight(scripted):
    client, _ = scripted(SILENCE)
    inbox = client.inbox("vm", "a", patience=100, in_flight=4)
    ahead = [inbox.submit("x", timeout=100) for _ in range(60)]
    with pytest.raises(Unavailable):
        inbox.submit("x", timeout=0.2).result(timeout=15)
    assert not any(future.done() for future in ahead)


def test_a_request_is_not_repeated_in_a_new_vm_of_the_same_name(cluster, tmp_path):
    cluster.create_vm("teller")
    with Client(cluster.profile) as client:
        other = client.inbox("teller", "other")
        other.send("count")
        cluster.dev("pause", "bank")
        inbox = client.inbox("teller", "a", journal=tmp_path / "journal")
        inbox.send("count", key="first")
        with pytest.raises(OutcomeUnknown):
            inbox.send("settle a paid", key="a", timeout=2)
        cluster.keel("vm", "delete", "teller", accept_loss=True)
        cluster.dev("heal")
        cluster.create_vm("teller")
        assert other.send("count") == b"settled 0 refused 0"
    with Client(cluster.profile) as client:
        inbox = client.inbox("teller", "a", journal=tmp_path / "journal")
        with pytest.raises(keel_client.Abandoned):
            inbox.resend(*inbox.unfinished())
        assert inbox.unfinished() == [] and inbox.send("count", key="b") == b"settled 0 refused 0"


def test_a_call_is_not_repeated_in_a_new_vm_of_the_same_name(scripted):
    client, _ = scripted(HANG_UP, NEW_VM)
    with pytest.raises(keel_client.Abandoned):
        client.call("PUT", "/v1/vms/vm/inbox/a/1?path=/pay").check()


def test_calls_ask_for_each_vms_id_once_and_follow_the_name(steady_cluster, monkeypatch):
    sent, message = [], keel_client.client.Message
    monkeypatch.setattr(keel_client.client, "FRESH_S", 600)  # So that a busy machine makes no difference.
    monkeypatch.setattr(keel_client.client, "Message", lambda *parts: sent.append(parts) or message(*parts))
    with keel_client.Client(steady_cluster.profile) as client:
        for _ in range(2):
            steady_cluster.create_vm("namesake", guest="counter")
            for number in (1, 2):
                reply = client.call("PUT", f"/v1/vms/namesake/inbox/a/{number}", "count").check().body
                assert int(reply) == number
            steady_cluster.keel("vm", "delete", "namesake")
    assert sum(parts[1].endswith("/id") for parts in sent) == 2


def test_new_requests_go_to_a_vm_that_has_taken_the_name_meanwhile(steady_cluster):
    c = steady_cluster
    c.create_vm("reborn")
    with Client(c.profile) as client:
        inbox = client.inbox("reborn", "a", patience=0.001)  # So that each makes several attempts.
        inbox.send("count")
        c.keel("vm", "delete", "reborn")
        c.create_vm("reborn")
        time.sleep(0.5)
        futures = [inbox.submit("count") for _ in range(30)]
        assert {future.result() for future in futures} == {b"settled 0 refused 0"}


def test_a_command_with_a_number_is_not_repeated_in_a_new_vm_of_the_same_name(scripted, teller):
    scripted(HANG_UP, NEW_VM)
    with pytest.raises(CommandFailed) as failed:
        keel("--profile", teller.directory / "scripted.toml", "vm", "send", "vm", "x", number=1)
    assert failed.value.code == 5 and "--number 1 --tag .00c0ffee00c0ffee" in failed.value.message


def test_a_command_that_repeats_an_abandonment_says_that_its_count_may_be_short(scripted, teller):
    scripted(HANG_UP, 200)
    profile = teller.directory / "scripted.toml"
    assert keel("--profile", profile, "vm", "abandon", "vm", client="a")["at_least"]


def test_an_attempt_on_a_slow_line_is_left_to_finish(scripted):
    client, _ = scripted(SLOW_REPLY)
    assert b"as scripted" in client.inbox("vm", "a").send("x", timeout=10)


@pytest.mark.parametrize("key", [None, "k"])
def test_a_closed_client_does_not_refuse_what_may_have_run(scripted, tmp_path, key):
    client, asked = scripted(SILENCE)
    inbox = client.inbox("vm", "a", journal=key and tmp_path / "journal")
    future = inbox.submit("x", key=key)
    wait_for(lambda: asked, "the request")
    client.close()
    request = future.exception().request
    with pytest.raises(OutcomeUnknown) as resent:
        inbox.resend(request)
    assert resent.value.request == request
    with pytest.raises(OutcomeUnknown if key else Invalid):
        inbox.submit("x", key=key)


def test_a_restart_is_never_repeated(scripted):
    client, asked = scripted(HANG_UP, 200)
    with pytest.raises(OutcomeUnknown):
        client.call("POST", "/v1/vms/vm/restart?args=[]", b"program")
    assert len(asked) == 1


def test_every_attempt_at_a_copy_has_one_request_name(scripted):
    client, asked = scripted(503, 200)
    client.call("PUT", "/v1/vms/vm/file?path=/spool/batch", b"alice")
    assert len(asked) == 2 and asked[0] == asked[1] and "&request=" in asked[0]


def test_a_move_to_any_host_is_repeated_only_while_it_cannot_have_been_made(scripted):
    client, asked = scripted(503, HANG_UP, 200)
    with pytest.raises(OutcomeUnknown):
        client.call("POST", "/v1/vms/vm/move")
    assert len(asked) == 2


@pytest.mark.parametrize("method, route, answer, error", [
    ("DELETE", "inbox/a", 409, OutcomeUnknown), ("PUT", "inbox/a/1", 409, Conflict),
    ("POST", "restart?request=1", FAILED_RESTART, Conflict)])
def test_a_conflict_settles_an_unanswered_attempt_only_if_the_vm_has_committed_it(
        scripted, monkeypatch, method, route, answer, error):
    monkeypatch.setattr("keel_client.client.CLOSE_WATCH_S", 0)
    client, _ = scripted(HANG_UP, answer)
    with pytest.raises(error):
        client.call(method, f"/v1/vms/vm/{route}").check()


def test_no_host_and_no_trust_are_refusals(teller, scripted):
    closed_port = teller.servers["h1"]["address"].partition(":")[0] + ":1"
    with Client(Profile([closed_port], teller.tls)) as client, pytest.raises(Unavailable):
        client.inbox("vm", "a").send("x", timeout=0.3)
    with pytest.raises(Forbidden):
        scripted(200, tls=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))[0].inbox("vm", "a").send("x")
    no_certificate = ssl.create_default_context(cafile=teller.directory / "ca.pem")
    with Client(Profile([teller.servers["h1"]["address"]], no_certificate)) as client:
        with pytest.raises(Forbidden):
            client.inbox("teller", "a").send("x")
