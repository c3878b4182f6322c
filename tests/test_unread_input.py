"""What a service has been sent and has yet to read must not use up its memory, nor keep other work out."""

import hashlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from declarations import BETWEEN_REQUESTS
from harness import wait_for
from https_receiver import Gate, response
from test_files import console, fail_over
from test_gateway import connect
from test_gateway import program as exposed  # noqa: F401
from test_http_outlets import c, receiver  # noqa: F401
from test_languages import GO, SOURCES, output
from test_open_services import leave_open, reply_to
from test_restart import keel
from test_services import Service

MB = 10**6


@pytest.fixture(scope="module")
def dawdler(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "dawdler"
    output(GO, "build", "-o", path, SOURCES / "dawdler.go")
    return path


@pytest.fixture(scope="module")
def batcher(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "batcher"
    output(GO, "build", "-o", path, SOURCES / "batcher.go")
    return path


@pytest.fixture(scope="module")
def collector(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "collector"
    output(GO, "build", "-o", path, SOURCES / "collector.go")
    return path


def test_a_service_that_answers_first_gets_to_read_every_confirmed_body(c, dawdler):  # noqa: F811
    service = Service(c, dawdler, "--memory", 64, "--expose", "uploads.example")
    c.wait_until_protected(service.name)
    confirmed = 0
    with suppress(TimeoutError), connect(c) as link:
        link.timeout = 15
        for _ in range(70):
            link.request("POST", "/upload?8s", b"x" * MB, {"Host": "uploads.example"})
            answer = link.getresponse()
            answer.read()
            if answer.status != 202:
                break
            confirmed += 1
    assert confirmed and c.vm(service.name)["state"] == "running", (confirmed, c.vm(service.name)["reason"])
    wait_for(lambda: keel(c, "vm", "logs", service.name).stdout.count(f"read {MB}") == confirmed, "the reads")


def test_a_large_request_that_fitted_before_a_move_fits_after_it(c, exposed):  # noqa: F811
    def send_batch():
        with connect(c) as link:
            link.timeout = 15
            link.request("POST", "/", bytes(MB), {"Host": "batches.example"})
            return link.getresponse().status

    service = Service(c, exposed, "--memory", 128, "--expose", "batches.example")
    c.wait_until_protected(service.name)
    for number in range(8):
        leave_open(service, f"poll{number}")
    assert send_batch() == 200
    c.keel("vm", "move", service.name)
    assert service.ask().status == 200
    assert send_batch() == 200


def test_responses_that_come_together_spare_a_service_that_streams_them(c, receiver, batcher):  # noqa: F811
    service = Service(c, batcher, "--memory", 64, "--outlet", "plain")
    gate = Gate(response(201, b"x" * MB))
    receiver.scripts["/v1/payments"] = [gate] * 100
    batch = c, service.name, "batch/1", b"100 /plain/payments"
    try:
        wait_for(lambda: reply_to(*batch, timeout=0) or len(receiver.arrivals["/v1/payments"]) == 100,
                 "the calls")
        c.keel("vm", "stop", service.name)
    finally:
        gate.open()
    time.sleep(5)  # For the host to read the responses.
    c.keel("vm", "start", service.name)
    reply = reply_to(*batch, timeout=30)
    assert reply and reply.body.endswith(b"100 paid"), c.vm(service.name)["reason"]


@pytest.mark.parametrize("fault", [None, "move", "failover"])
def test_more_responses_than_the_memory_holds_are_read_late_and_in_any_order(
        c, receiver, collector, fault):  # noqa: F811
    service = Service(c, collector, "--memory", 24, "--outlet", "plain", *BETWEEN_REQUESTS)
    c.wait_until_protected(service.name)
    bodies = [os.urandom(MB - number) for number in range(24)]
    receiver.scripts["/v1/statements"] = [response(200, body) for body in bodies]
    with ThreadPoolExecutor() as pool:
        hashes = pool.submit(service.ask, b"24 /plain/statements")
        wait_for(lambda: hashes.done() or "has all heads" in console(c, service.name), "the heads", 60)
        if fault == "move":
            c.keel("vm", "move", service.name)
        elif fault == "failover":
            fail_over(c, service.name)
        assert not hashes.done(), c.vm(service.name)["reason"]
        service.ask(path="/read")
    assert sorted(hashes.result().body.decode().split()) == sorted(
        hashlib.sha256(body).hexdigest() for body in bodies)
    assert len(receiver.arrivals["/v1/statements"]) == 24
    c.wait_for_vm(service.name, lambda vm: vm["open_calls"] == 0)
    c.keel("vm", "delete", service.name)


def test_large_responses_that_are_closed_unread_end_their_calls(c, receiver, collector):  # noqa: F811
    service = Service(c, collector, "--memory", 24, "--outlet", "plain")
    receiver.scripts["/v1/statements"] = [response(200, bytes(MB))] * 48
    for _ in range(2):
        assert service.ask(b"24 /plain/statements drop").status == 200
    c.wait_for_vm(service.name, lambda vm: vm["open_calls"] == 0)
    wait_for(lambda: len(c.keel("vm", "swaps", service.name)["swaps"]) == 48, "each outcome to be owed")


def test_large_calls_that_wait_for_room_do_not_use_up_the_memory(c, receiver, collector):  # noqa: F811
    service = Service(c, collector, "--memory", 24, "--outlet", "plain")
    gate = Gate()
    receiver.scripts["/v1/files"] = [gate] * 40
    service.ask(path="/read")
    with ThreadPoolExecutor() as pool:
        hashes = pool.submit(service.ask, b"40 /plain/files upload")
        try:
            wait_for(lambda: hashes.done() or len(receiver.arrivals["/v1/files"]) >= 8, "the outlet to fill")
            assert reply_to(c, service.name, "probe/1", b"0 / drop", timeout=30), console(c, service.name)
        finally:
            gate.open()
    assert len(hashes.result().body.split()) == 40
    assert len({seen.body for seen in receiver.arrivals["/v1/files"] if len(seen.body) > MB}) == 40
