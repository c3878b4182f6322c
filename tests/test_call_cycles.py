"""VMs that call each other go on, however many of their requests wait for such calls."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from https_receiver import reconfigure
from open_bugs import open_bug
from test_gateway import ask
from test_http_outlets import c, program  # noqa: F401
from test_languages import GO, SOURCES, output
from test_open_services import reply_to
from test_services import NAMES, parsed


@pytest.fixture(scope="module")
def courier(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "courier"
    output(GO, "build", "-o", path, SOURCES / "courier.go")
    return path


class Ring:
    """Each VM can call the next."""

    def __init__(self, cluster, courier, size, *options):
        self.cluster, self.vms = cluster, [next(NAMES) for _ in range(size)]
        reconfigure(cluster, "".join(f'[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in self.vms))
        for place, vm in enumerate(self.vms):
            cluster.keel("vm", "create", vm, *options, program=courier, http=8080, expose=f"{vm}.example",
                         outlet=self.vms[(place + 1) % size])

    def send(self, first, hops, body=b"pay", query=""):
        path = "".join(f"/{self.vms[(first + hop + 1) % len(self.vms)]}" for hop in range(hops))

        def unless_inbox_is_full():
            answer = ask(self.cluster, f"{self.vms[first]}.example", f"{path}/{query}", body)
            return answer.headers["Keel-Error"] != "busy" and answer
        answer = wait_for(unless_inbox_is_full, "room in the inbox", 120)
        assert (answer.status, answer.body) == (200, b"%d delivered" % len(body))

    def send_together(self, requests):
        with ThreadPoolExecutor(len(requests)) as pool:
            list(pool.map(lambda request: self.send(*request), requests))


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


@pytest.mark.parametrize("size, hops, concurrency", [(2, 5, 1), (3, 1, 2), (4, 4, 2)])
def test_calls_go_round_a_ring_whose_places_are_all_held(c, courier, size, hops, concurrency):  # noqa: F811
    ring = Ring(c, courier, size, "--concurrency", concurrency)
    ring.send_together([(first, hops) for first in range(size)] * 5 * concurrency)


def test_large_calls_pass_the_large_requests_that_wait_for_them(c, courier):  # noqa: F811
    Ring(c, courier, 2).send_together([(first, 1, bytes(2**20)) for first in (0, 1)] * 12)


def test_a_call_back_passes_requests_that_wait_for_its_callers_lock(c, courier):  # noqa: F811
    ring = Ring(c, courier, 2, "--concurrency", 2)
    ring.send_together([(0, 2, b"", "?lock"), (1, 1, b"", "?pass")] * 4)


def test_a_vm_lends_no_place_to_one_that_its_calls_do_not_lead_to(c, courier):  # noqa: F811
    ring = Ring(c, courier, 3)
    _, middle, last = ring.vms
    c.keel("vm", "set", middle, concurrency=2)
    c.keel("vm", "stop", last)
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(ring.send_together, [(0, 2)] * 8)
        try:
            c.wait_for_vm(middle, lambda vm: vm["open_requests"] == 8)
            wait_for(lambda: min(one["age_ms"] for one in c.keel("vm", "requests", middle)["requests"]) > 2e3,
                     "the requests to wait")
            assert c.vm(middle)["queued_requests"] == 6
        finally:
            c.keel("vm", "start", last)
        sent.result()


@open_bug("VMs that call back wait for ever once both are at their limit of open calls", race=True)
def test_a_call_back_passes_calls_that_fill_its_outlet(c, courier):  # noqa: F811
    ring = Ring(c, courier, 2, "--memory", 512)
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(ring.send_together, [(first, 2, bytes(2**20), "?pause") for first in (0, 1)] * 10)
        try:
            sent.result(20)
        finally:
            for vm in ring.vms:
                c.keel("vm", "delete", vm, accept_loss=True)
