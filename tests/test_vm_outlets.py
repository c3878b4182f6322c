"""Calls from one VM to another, between real guests. The simulator has the schedules of their rules."""

import hashlib
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from https_receiver import reconfigure
from test_files import fail_over
from test_gateway import program as callee_program  # noqa: F401
from test_http_outlet_faults import freeze_primary
from test_http_outlets import MIB, Relay, program  # noqa: F401
from test_owed_swaps import acknowledge
from test_restart import REFUSED, keel
from test_services import Service


class Pair:
    def __init__(self, cluster, callers_program, callees_program):
        self.callee = Service(cluster, callees_program, "--memory", 128, "--restart", "always")
        self.outlet = self.callee.name
        reconfigure(cluster, f'[outlets.{self.outlet}]\nkind = "vm"\nvm = "{self.callee.name}"\n')
        self.caller = Relay(cluster, callers_program, "--outlet", self.outlet)

    def call(self, target, *arguments, **options):
        return self.caller.call(f"/{self.outlet}{target}", *arguments, **options)

    def runs(self):
        return self.callee.json(path="/runs")

    def call_and_leave(self, tag, query=""):
        """The callee holds it until the tag is released."""
        head = f"POST /swaps/{self.outlet}/?tag={tag}&hold{query} HTTP/1.1\r\n"
        rest = f"Idempotency-Key: {tag}{query}\r\nContent-Length: 3\r\n\r\npay"
        self.caller.json(json.dumps({"raw": True, "body": head + rest}).encode())
        wait_for(lambda: tag in self.runs(), "the call to arrive")

    def fetch(self, tag):
        return self.call(f"/?tag={tag}&hold", key=tag)


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture
def pair(c, program, callee_program):  # noqa: F811
    started = Pair(c, program, callee_program)
    yield started
    for vm in (started.caller, started.callee):
        keel(c, "vm", "delete", vm.name, "--accept-loss")


def test_the_callee_reads_the_whole_request_and_who_made_it(c, pair):
    forged = {"Keel-Caller": "another", "Keel_Caller": "another"}
    seen = json.loads(pair.call("/a%20b?tag=t", "PUT", headers={"X-Mine": "1"} | forged).body)
    first, *fields = seen["head"].split("\r\n")
    assert (first, seen["sha256"]) == ("PUT /a%20b?tag=t HTTP/1.1", hashlib.sha256(b"pay").hexdigest())
    assert {"X-Mine: 1", f"Keel-Caller: {pair.caller.name}"} <= set(fields) and "another" not in seen["head"]
    assert pair.call("?status=418").verdict == (418,)
    assert pair.call("/?size=7", "HEAD", "").headers["Content-Length"] == ["7"]
    large = json.loads(pair.call("/", body="0123456789abcdef", repeat=MIB // 16).body)
    assert large["sha256"] == hashlib.sha256(b"0123456789abcdef" * (MIB // 16)).hexdigest()
    for method in ("GET", "POST") * 20:  # Far more than the callee has room to keep.
        assert pair.call(f"/?size={MIB}", method).sha256 == hashlib.sha256(b"x" * MIB).hexdigest()
    assert [json.loads(pair.call("/?tag=own", key="own").body)["run"] for _ in range(2)] == [1, 1]

    client, number = (next(field.split(": ")[1] for field in fields if field.startswith(name))
                      for name in ("Keel-Client", "Keel-Number"))
    inbox = f"/v1/vms/{pair.callee.name}/inbox/{client}"
    assert c.call("GET", f"{inbox}/{number}/trace", patience=30).status == 200
    assert c.call("PUT", f"{inbox}/{int(number) + 1000}", patience=30).status == 400
    assert c.call("POST", f"{inbox}?owner=client:east", patience=30).status == 400
    c.keel("vm", "forget", pair.callee.name, client)
    assert pair.call("/").verdict == (200,)


def test_no_status_of_a_callee_frees_a_key_unless_its_outlet_declares_that(c, pair):
    def runs_after_three_tries(tag, status):
        assert [pair.call(f"/?tag={tag}&status={status}", key=tag).status for _ in range(3)] == [status] * 3
        return pair.runs()[tag]

    assert runs_after_three_tries("first", 429) == 1
    reconfigure(c, "no_effect_statuses = [429, 503]\n")
    assert [runs_after_three_tries(f"t{status}", status) for status in (429, 503, 402)] == [3, 3, 1]


def test_a_callees_unread_4xx_outlasts_a_crash_and_its_acknowledgement(c, pair):
    pair.caller.restart("--restart", "always", "--reconciles")
    pair.call_and_leave("t", "&status=402")
    pair.callee.ask(path="/release?tag=t")
    pair.caller.await_answers()
    pair.caller.put(b'{"exit": 3}')
    c.wait_for_vm(pair.caller.name, lambda vm: vm["program"]["restarts"] == 1 and vm["owed_swaps"] == 1)
    acknowledge(c, pair.caller.name)
    assert pair.call("/?tag=t&hold&status=402", key="t&status=402").verdict == (402,)
    assert pair.runs()["t"] == 1


def test_only_a_vm_with_the_outlet_may_call_and_never_itself(c, pair, program):  # noqa: F811
    assert pair.call("/../x").verdict == (400, "invalid")
    reconfigure(c, f'[outlets.own]\nkind = "vm"\nvm = "{pair.caller.name}"\n'
                   '[outlets.typo]\nkind = "vm"\nvm = "nobody"\n')
    pair.caller.declare_safe_to_end()
    pair.caller.restart("--outlet", "own", "--outlet", "typo")
    assert pair.call("/").status == 404
    assert pair.caller.call("/own/").verdict == (400, "invalid")
    assert pair.caller.call("/typo/").verdict == (503, "not-sent")
    assert (pair.runs(), pair.caller.calls()) == ({}, [])


def test_each_call_runs_once_through_failovers_and_moves_of_both(c, pair):
    told, numbers, stop = {}, itertools.count(), threading.Event()

    def keep_calling():
        while not stop.is_set():
            tag = str(next(numbers))
            got = pair.call(f"/?tag={tag}")
            assert got.verdict == (200,), got.body
            told[tag] = json.loads(got.body)

    def move(cluster, vm):
        cluster.wait_until_protected(vm)
        cluster.keel("vm", "move", vm)

    pair.call_and_leave("long")
    with ThreadPoolExecutor(8) as pool:
        callers = [pool.submit(keep_calling) for _ in range(8)]
        try:
            for fault, vm in itertools.product((move, fail_over, freeze_primary), (pair.caller, pair.callee)):
                for each in (pair.caller, pair.callee):
                    c.wait_until_protected(each.name)
                fault(c, vm.name)
                goal = len(told) + 30
                wait_for(lambda: len(told) >= goal or any(one.done() for one in callers), "more calls", 90)
        finally:
            stop.set()
        for one in callers:
            one.result()
    pair.callee.ask(path="/release?tag=long")
    told["long"] = json.loads(pair.fetch("long").body)
    assert all((seen["tag"], seen["run"]) == (tag, 1) for tag, seen in told.items())
    assert pair.callee.json(path="/total") == len(told) and pair.caller.calls() == []


def test_a_callee_serves_others_while_its_caller_is_stopped_with_much_to_fetch(c, pair):
    tags = [f"much{number}" for number in range(48)]
    c.keel("vm", "set", pair.callee.name, concurrency=64)
    for tag in tags:
        pair.call_and_leave(tag, f"&size={MIB}")
    c.keel("vm", "stop", pair.caller.name)
    for tag in tags:
        target = f"/v1/vms/{pair.callee.name}/inbox/east/{next(c.numbers)}?path=/release%3Ftag%3D{tag}"
        assert c.call("PUT", target, timeout=5).status == 200


def test_a_call_waits_for_a_stopped_callee_and_is_in_doubt_if_it_crashes_the_program(c, pair):
    c.keel("vm", "stop", pair.callee.name)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(pair.call, "/")
        c.wait_for_vm(pair.caller.name, lambda vm: "the VM is stopped" in vm["reason"])
        c.keel("vm", "start", pair.callee.name)
        assert waiting.result().verdict == (200,)
    for _ in range(2):
        assert pair.call("/?tag=crash&exit", key="crash").verdict == (504, "in-doubt")
        assert pair.call("/?tag=mute&raw", key="mute").verdict == (504, "in-doubt")
    assert pair.call("/?tag=read&raw", "GET", "").verdict == (504, "in-doubt")
    assert pair.call(f"/?tag=large&size={MIB + 1}").verdict == (502, "too-large")
    assert pair.runs() == {"mute": 1, "read": 1, "large": 1}
    assert [call["state"] for call in pair.caller.calls()] == ["in_doubt"] * 3


@pytest.mark.parametrize("remedy", ["start", "delete", "forget"])
@pytest.mark.parametrize("unanswered", [0, 1])
def test_a_callee_keeps_a_stopped_callers_responses_and_never_waits_for_it(c, pair, remedy, unanswered):
    caller, callee = pair.caller.name, pair.callee.name

    def kept_after_a_flood():
        """The flood pushes out every response that the caller does not await, but for the latest 4 MiB."""
        for _ in range(30):
            assert pair.callee.ask(path="/?size=1000000").status == 200
        return sum(each["replies"] for each in c.keel("vm", "clients", callee)["clients"]
                   if each["name"] == client)

    for number in range(24):
        pair.call_and_leave("large", f"&size={MIB}&n={number}")
    runs = {"large": 24}
    if unanswered:
        pair.call_and_leave("open")
        runs["open"] = 1
    wait_for(lambda: pair.runs() == runs, "the calls to arrive")
    [client] = {each["client"] for each in c.keel("vm", "requests", callee)["requests"]}
    c.keel("vm", "stop", caller)
    pair.callee.ask(path="/release?tag=large")
    reason = c.wait_for_vm(callee, lambda vm: vm["open_requests"] == unanswered)["reason"]
    overdue = "1 of its requests have had no answer for over 15 s; see `keel vm requests`"
    assert reason == "" or (unanswered and reason == overdue)
    # The caller's host goes on committing responses while it has room. The callee must keep the rest.
    assert kept_after_a_flood() >= c.vm(caller)["open_calls"] - unanswered > 16
    if remedy == "forget":
        if unanswered:
            assert c.keel("vm", "abandon", callee, "--client", client)["abandoned"] == 1
        c.keel("vm", "forget", callee, client)
    else:
        c.keel("vm", remedy, caller, *["--accept-loss"] * (remedy == "delete"))
    pair.callee.ask(path="/release?tag=open")
    if remedy == "start":
        pair.caller.await_answers()
        assert pair.caller.calls() == []
    c.wait_for_vm(callee, lambda vm: vm["open_requests"] == 0)
    latest = 0 if remedy == "forget" else 4
    wait_for(lambda: kept_after_a_flood() <= latest, "the responses to be released", 60)
    assert runs.items() <= pair.runs().items()


def test_a_copy_of_the_callee_is_held_and_gets_none_of_its_originals_calls(c, pair, tmp_path):
    name = pair.callee.name
    pair.call_and_leave("before")
    c.keel("vm", "export", name, tmp_path / "export")
    pair.call_and_leave("after")
    c.keel("vm", "delete", name, accept_loss=True)
    assert [pair.fetch(tag).verdict for tag in ("before", "after")] == [(504, "in-doubt")] * 2
    assert "--calls" in keel(c, "vm", "import", name, tmp_path / "export").stdout
    assert keel(c, "vm", "accept", name).returncode == REFUSED
    c.keel("vm", "accept", name, calls=True)
    c.keel("vm", "start", name)
    assert json.loads(pair.call("/runs").body) == {"before": 1}


def test_a_copy_of_the_caller_sends_none_of_its_originals_calls(c, pair, tmp_path):
    pair.call_and_leave("open")
    c.keel("vm", "export", pair.caller.name, tmp_path / "export")
    assert "--calls --beside-original" in keel(c, "vm", "import", "copy", tmp_path / "export").stdout
    c.keel("vm", "accept", "copy", calls=True, beside_original=True)
    c.keel("vm", "start", "copy")
    pair.callee.ask(path="/release?tag=open")
    assert pair.fetch("open").verdict == pair.call("/?tag=next").verdict == (200,)
    c.keel("vm", "delete", pair.caller.name, accept_loss=True)
    pair.caller.name = "copy"
    assert pair.fetch("open").verdict == (504, "in-doubt")
    assert "Keel-Caller: copy" in json.loads(pair.call("/?tag=next").body)["head"]
    assert pair.runs() == {"open": 1, "next": 2}
