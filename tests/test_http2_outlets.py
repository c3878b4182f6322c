"""Calls to a service that offers HTTP/2, which is Node's own server here."""

import hashlib
import itertools
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_for
from https_receiver import TOKEN, make_certificate, reconfigure
from open_bugs import open_bug
from test_http_outlets import Relay, program  # noqa: F401
from test_restart import keel

KEYS = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400\n'
HTTP2 = "http2 = true\n"
NUMBERS = itertools.count()
MOST_STREAMS = 8


class Bank:
    def __init__(self, process, log, relay):
        self.process, self.log, self.relay = process, log, relay

    def await_port(self):
        return json.loads(wait_for(lambda: self.log.read_text() or None, "the bank to listen"))["port"]

    def place(self, script="pay", outlet="keyed"):
        return f"/{outlet}/p{next(NUMBERS)}?script={script}"

    def events(self, place=None):
        lines = [json.loads(line) for line in self.log.read_text().split("\n")[1:-1]]
        return [line for line in lines if not place or f"{line['path']}?" in place]

    def arrivals(self, place=None):
        return [line for line in self.events(place) if line["event"] == "arrival"]

    def connections(self):
        """The ports from which hosts are connected to it, as the kernel lists them."""
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        port = json.loads(self.log.read_text().split("\n")[0])["port"]
        return {int(row[2].split(":")[1], 16) for row in rows if row[1].endswith(f":{port:04X}")} - {0}

    def give_up(self, call):
        self.relay.cluster.keel("vm", "calls", self.relay.name, "--give-up", call["id"])


@pytest.fixture
def bank(steady_cluster, program, tmp_path):  # noqa: F811
    cluster, log = steady_cluster, tmp_path / "bank.log"
    ip = cluster.ip("bank")
    make_certificate(tmp_path, "service", ip)
    command = ["node", Path(__file__).with_name("http2_bank.js"), ip, tmp_path, str(MOST_STREAMS)]
    with log.open("w") as out, subprocess.Popen(command, stdout=out) as process:
        try:
            port = Bank(process, log, None).await_port()
            outlets = {"keyed": KEYS + HTTP2, "plain": HTTP2, "hasty": KEYS + HTTP2 + "timeout_s = 0.5\n",
                       "unasked": KEYS}
            reconfigure(cluster, "".join(
                f'[outlets.{name}]\nkind = "http"\nurl = "https://{ip}:{port}"\nidle_s = 60\n'
                f'ca = "{tmp_path}/service.pem"\nheaders = {{ Authorization = "{TOKEN}" }}\n{more}'
                for name, more in outlets.items()))
            relay = Relay(cluster, program, *[word for name in outlets for word in ("--outlet", name)])
            yield Bank(process, log, relay)
            keel(cluster, "vm", "delete", relay.name, "--accept-loss")
        finally:
            process.kill()


def test_only_calls_that_may_be_sent_again_share_a_connection(bank):
    for outlet, version in (("keyed", "2.0"), ("plain", "1.1"), ("unasked", "1.1")):
        place = bank.place(outlet=outlet)
        got = bank.relay.call(place, body="0123456789abcdef", repeat=1 << 16)
        assert got.verdict == (201,) and got.headers["Set-Cookie"] == ["a=1", "b=2"]
        assert got.sha256 == hashlib.sha256(b"0123456789abcdef" * (1 << 16)).hexdigest()
        assert got.headers["X-Quoted"] == ["*" * len(TOKEN)]
        assert [seen["version"] for seen in bank.arrivals(place)] == [version]
    assert bank.relay.call(bank.place(), "HEAD", "").verdict == (201,)
    assert bank.relay.call(bank.place("large"), "GET", "").verdict == (502, "too-large")


def test_a_service_that_asks_for_http_1_1_gets_it_from_then_on(bank):
    first, second = bank.place("http1"), bank.place()
    assert [bank.relay.call(place).verdict for place in (first, second)] == [(201,), (201,)]
    assert [seen["version"] for seen in bank.arrivals()] == ["2.0", "1.1", "1.1"]
    assert len({seen["key"] for seen in bank.arrivals(first)}) == 1


def test_no_payment_is_the_first_to_learn_that_a_service_takes_only_http_1_1(bank):
    assert bank.relay.call(bank.place("only_http1", "plain")).verdict == (201,)
    place = bank.place("decline")
    assert bank.relay.call(place).verdict == (402,)
    assert [seen["version"] for seen in bank.arrivals(place)] == ["1.1"]


@open_bug("a service that asks for HTTP/1.1 only at some paths, and declines the first payment", race=True)
def test_a_refusal_counts_after_a_path_has_asked_for_http_1_1(bank):
    place = bank.place(",".join(["http1"] + ["decline"] * 40))
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(bank.relay.call, place)
        wait_for(lambda: call.done() or len(bank.arrivals(place)) > 2, "an answer or a third attempt")
        for each in bank.relay.calls():
            bank.give_up(each)
        assert call.result().verdict == (402,)


def test_no_call_waits_for_a_stream(bank):
    """One that the library held back could leave after its permit had run out."""
    count = 2 * MOST_STREAMS + 4
    with ThreadPoolExecutor(count) as pool:
        calls = [pool.submit(bank.relay.call, bank.place("hold")) for _ in range(count)]
        try:
            wait_for(lambda: len(bank.arrivals()) == count, "all calls to arrive")
        finally:
            bank.relay.call(bank.place("release"))
        assert [call.result().verdict for call in calls] == [(201,)] * count
    assert len(bank.arrivals()) == count + 1
    assert len({seen["port"] for seen in bank.arrivals()}) == 3


@pytest.mark.parametrize("step, verdict", [
    ("goaway_before", (503, "not-sent")), ("refuse", (504, "in-doubt")), ("http1", (504, "in-doubt")),
    ("cancel", (504, "in-doubt")), ("goaway_after", (504, "in-doubt")), ("cut", (504, "in-doubt"))])
def test_only_a_goaway_below_its_id_shows_that_an_attempt_was_not_sent(bank, step, verdict):
    # The later attempts find no connection, so the verdict is the first one's.
    place = bank.place(f"{step}&last")
    assert bank.relay.call(bank.place()).verdict == (201,)
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(bank.relay.call, place)
        wait_for(lambda: any("cannot connect" in (each["why"] or "") for each in bank.relay.calls()),
                 "a second attempt")
        bank.give_up(*bank.relay.calls())
        assert (call.result().verdict, len(bank.arrivals(place))) == (verdict, 1)


def test_what_http_2_could_break_goes_by_http_1_1(bank):
    broken, long, other = bank.place("refuse"), bank.place("pay&" + "q" * 5000), bank.place()
    assert [bank.relay.call(place).verdict for place in (broken, long, other)] == [(201,)] * 3
    assert [seen["version"] for seen in bank.arrivals()] == ["2.0", "1.1", "1.1", "2.0"]


def test_a_response_is_whole_only_at_the_end_of_its_stream(bank):
    place = bank.place("cut")
    got = bank.relay.call(place, body="whole")
    assert (got.verdict, got.body, len(bank.arrivals(place))) == ((201,), "whole", 2)


@pytest.mark.timed
def test_a_timed_out_attempt_ends_once_the_service_has_read_its_reset(bank):
    place = bank.place("hold", "hasty")
    assert bank.relay.call(place).verdict == (201,)
    assert [seen["event"] for seen in bank.events(place)] == ["arrival", "reset", "arrival"]
    assert len({seen["port"] for seen in bank.events(place)}) == 1


@pytest.mark.timed
def test_a_timed_out_attempt_at_a_frozen_service_ends_only_with_its_socket(bank):
    place = bank.place("freeze", "hasty")
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(bank.relay.call, place)
        [first] = wait_for(lambda: bank.arrivals(place) or None, "the first attempt")
        assert first["port"] in bank.connections()
        bank.give_up(*bank.relay.calls())  # It answers when the attempt has ended.
        assert first["port"] not in bank.connections()
        assert call.result().verdict == (504, "in-doubt")
    bank.process.send_signal(signal.SIGCONT)
    assert bank.relay.call(bank.place(outlet="hasty")).verdict == (201,)
