"""Known issues with the requests, calls and replies of services."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urlencode

import pytest

from harness import wait_for
from https_receiver import Gate, reconfigure, response
from open_bugs import open_bug
from test_gateway import connect
from test_gateway import program as exposed  # noqa: F401
from test_http_outlets import Relay, c, program, receiver  # noqa: F401
from test_languages import GO, SOURCES, output
from test_services import Service, parsed

MB = 10**6


@pytest.fixture(scope="module")
def batcher(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "batcher"
    output(GO, "build", "-o", path, SOURCES / "batcher.go")
    return path


def reply_to(cluster, vm, request, body=b"", path="/", timeout=10):
    """The API's answer to the request CLIENT/NUMBER, or None if the client gives up."""
    with suppress(TimeoutError):
        target = f"/v1/vms/{vm}/inbox/{request}?{urlencode({'path': path})}"
        return cluster.call("PUT", target, body, patience=timeout or 0.3, timeout=timeout)


def leave_open(service, tag):
    """The program holds the request TAG/1 until the tag is released, and its client has timed out."""
    def is_held():
        reply_to(service.cluster, service.name, f"{tag}/1", path=f"/?hold&tag={tag}", timeout=0)
        return tag in service.json(path="/runs")
    wait_for(is_held, "the program to take the request")


def test_a_slow_bank_does_not_lift_a_services_concurrency(c, receiver, program):  # noqa: F811
    relay = Relay(c, program, "--outlet", "plain", "--outlet", "keyed", receiver=receiver)
    c.keel("vm", "set", relay.name, concurrency=4)
    paying, at_once = [], []

    def pay_slowly(request):
        paying.append(request)
        at_once.append(len(paying))
        time.sleep(3)
        paying.pop()
        return response()

    with ThreadPoolExecutor(12) as pool:
        answers = list(pool.map(relay.call, [relay.place(pay_slowly) for _ in range(12)]))
    assert [answer.verdict for answer in answers] == [(201,)] * 12
    assert max(at_once) <= 4


@open_bug("after a move, one large request blocks a service that has a few small ones open", race=True)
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


@open_bug("large responses that arrive together run a service out of memory", race=True)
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


@open_bug("two busy VMs that call each other use up their places, and wait for ever", race=True)
def test_busy_vms_that_call_each_other_answer_every_request(c, program):  # noqa: F811
    other = {"east": "west", "west": "east"}
    reconfigure(c, "".join(f'[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in other))
    for vm in other:
        c.keel("vm", "create", vm, program=program, http=8080, memory=64, outlet=other[vm])

    def transfer(vm):
        """It calls the other VM, which calls back. That last request calls no outlet."""
        order = ""
        for outlet in ("none", vm, other[vm]):
            order = json.dumps({"method": "POST", "path": f"/{outlet}/?{next(c.numbers)}", "body": order})
        return reply_to(c, vm, f"branch{next(c.numbers)}/1", order.encode(), timeout=15)

    for reply in map(transfer, other):
        assert reply and reply.status == 200 and parsed(reply.body).status == 200
    burst = [*other] * 48
    with ThreadPoolExecutor(len(burst)) as pool:
        for vm in other:  # So that the requests come together, however slowly the clients start.
            c.keel("vm", "stop", vm)
        replies = pool.map(transfer, burst)
        time.sleep(2)
        for vm in other:
            c.keel("vm", "start", vm)
        assert list(replies).count(None) == 0


@open_bug("a few large replies to another name push out a reply that was never read", race=True)
def test_an_unread_reply_outlasts_large_replies_to_another_name(c, exposed):  # noqa: F811
    service = Service(c, exposed, "--memory", 128)
    leave_open(service, "rent")
    time.sleep(1.5)  # For the VM to hear that the client has left.
    service.ask(path="/release?tag=rent")
    for _ in range(30):
        service.ask(path=f"/?size={MB}")
    time.sleep(1)
    repeat = reply_to(c, service.name, "rent/1", path="/?hold&tag=rent")
    assert repeat and repeat.status == 200


@open_bug("a host searches each reply once for each secret, on the thread that renews leases", race=True)
def test_large_replies_of_a_vm_with_many_secrets_cause_no_failover(c, exposed, tmp_path):  # noqa: F811
    secrets = []
    for number in range(1500):
        # One in 16 begins with the replies' letter, as it would if all were hexadecimal.
        (tmp_path / str(number)).write_text(os.urandom(8).hex().replace("0", "x"))
        secrets += ["--secret", f"K{number}={tmp_path}/{number}"]
    service = Service(c, exposed, "--memory", 128, *secrets)
    c.wait_until_protected(service.name)

    def fetch_a_statement(number):
        return reply_to(c, service.name, f"job{number}/1", path=f"/?size={MB}", timeout=15)

    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(fetch_a_statement, range(8)))
    assert not c.events(kind="claimed", detail="failover")
    assert all(reply and reply.status == 200 for reply in replies)
