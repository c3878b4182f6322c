"""VMs that call each other go on, however many of their requests wait for such calls."""

import json
import time
from concurrent.futures import ThreadPoolExecutor, wait
from urllib.parse import urlencode

import pytest

from harness import wait_for
from https_receiver import reconfigure
from test_gateway import ask
from test_http_outlets import c, program  # noqa: F401
from test_languages import GO, SOURCES, output
from test_late_readers import clerk  # noqa: F401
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

    def ask(self, first, hops, body, query):
        path = "".join(f"/{self.vms[(first + hop + 1) % len(self.vms)]}" for hop in range(hops))

        def unless_inbox_is_full():
            answer = ask(self.cluster, f"{self.vms[first]}.example", f"{path}/{query}", body)
            return answer.headers["Keel-Error"] != "busy" and answer
        return wait_for(unless_inbox_is_full, "room in the inbox", 120)

    def send(self, first, hops, body=b"pay", query=""):
        answer = self.ask(first, hops, body, query)
        assert (answer.status, answer.body) == (200, b"%d delivered" % len(body))

    def send_together(self, requests):
        with ThreadPoolExecutor(len(requests)) as pool:
            list(pool.map(lambda request: self.send(*request), requests))


def test_busy_vms_that_call_each_other_answer_every_request(c, program):  # noqa: F811
    other = {"east": "west", "west": "east"}
    reconfigure(c, "".join(f'[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in other))
    for vm in other:
        c.keel("vm", "create", vm, program=program, http=8080, memory=64, outlet=other[vm])

    def transfer(vm, timeout=15):
        """It calls the other VM, which calls back. That last request calls no outlet."""
        order = ""
        for outlet in ("none", vm, other[vm]):
            order = json.dumps({"method": "POST", "path": f"/{outlet}/?{next(c.numbers)}", "body": order})
        return reply_to(c, vm, f"branch{next(c.numbers)}/1", order.encode(), timeout=timeout)

    for reply in map(transfer, other):
        assert reply and reply.status == 200 and parsed(reply.body).status == 200
    burst = [*other] * 48
    with ThreadPoolExecutor(len(burst)) as pool:
        for vm in other:  # So that the requests come together, however slowly the clients start.
            c.keel("vm", "stop", vm)
        replies = [pool.submit(transfer, vm, timeout=90) for vm in burst]
        time.sleep(2)
        deadline = time.monotonic() + 10
        for vm in other:
            c.keel("vm", "start", vm)
        assert len(wait(replies, deadline - time.monotonic()).not_done) == 0
    for reply in replies:
        assert reply.result().status == 200 and parsed(reply.result().body).status == 200


@pytest.mark.parametrize("size, hops, concurrency", [(2, 5, 1), (3, 1, 2), (4, 4, 2)])
def test_calls_go_round_a_ring_whose_places_are_all_held(c, courier, size, hops, concurrency):  # noqa: F811
    ring = Ring(c, courier, size, "--concurrency", concurrency)
    ring.send_together([(first, hops) for first in range(size)] * 10)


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


def test_an_operator_can_abandon_the_calls_of_one_vm(c, courier):  # noqa: F811
    ring = Ring(c, courier, 2)
    caller, callee = ring.vms
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ring.ask, 0, 1, b"", f"?doze={int(time.time()) + 3600}")
        c.wait_for_vm(callee, lambda vm: (vm["open_requests"], vm["queued_requests"]) == (1, 0))
        c.keel("vm", "abandon", callee, owner="vm:another")
        assert c.vm(callee)["open_requests"] == 1
        c.keel("vm", "abandon", callee, owner=f"vm:{caller}")
        assert answer.result(30).status >= 500 and c.vm(callee)["open_requests"] == 0


def test_a_call_back_passes_calls_that_fill_its_outlet(c, courier):  # noqa: F811
    ring = Ring(c, courier, 2, "--memory", 512)
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(ring.send_together, [(first, 2, bytes(2**20), "?pause") for first in (0, 1)] * 10)
        try:
            sent.result(20)
        finally:
            for vm in ring.vms:
                c.keel("vm", "delete", vm, accept_loss=True)


def test_a_call_back_passes_many_calls_that_wait_for_its_callers_lock(c, courier):  # noqa: F811
    changes = []
    ring = Ring(c, courier, 2, "--concurrency", 4, "--memory", 256)
    c.keel("vm", "set", ring.vms[1], concurrency=64)

    def all_are_answered():
        queued, now = c.vm(ring.vms[0])["queued_requests"], time.monotonic()
        if not changes or changes[-1][0] != queued:
            changes.append((queued, now))
        times = sorted({round(at - changes[0][1]) for _, at in changes})
        assert now - changes[-1][1] < 10, f"{queued} still wait, and others got in only at {times} s"
        return sent.done()

    with ThreadPoolExecutor() as pool:
        sent = pool.submit(ring.send_together, [(0, 2, b"", "?lock")] * 20 + [(1, 1, b"", "?pass")] * 40)
        try:
            wait_for(all_are_answered, "the answers", 120)
            sent.result()
        finally:
            for vm in ring.vms:
                c.keel("vm", "delete", vm, accept_loss=True)


def test_a_lock_holders_call_passes_many_whose_calls_back_wait_for_that_lock(c, courier):  # noqa: F811
    ring = Ring(c, courier, 2, "--concurrency", 4, "--memory", 256)
    c.keel("vm", "set", ring.vms[1], concurrency=128)
    c.keel("vm", "stop", ring.vms[0])
    crowd, sent = [(1, 2, b"", "?last")] * 20, []
    with ThreadPoolExecutor() as pool:
        for requests, calls in ((crowd, 20), ([(1, 1, b"", "?lock")], 21), (crowd, 41)):
            sent.append(pool.submit(ring.send_together, requests))
            c.wait_for_vm(ring.vms[1], lambda vm: vm["open_calls"] == calls)
        c.keel("vm", "start", ring.vms[0])
        for each in sent:
            each.result()


def statuses_with_locks_in_both_vms(c, courier, mib, concurrency, full):  # noqa: F811
    """The first VM's lock holder waits for the second's lock, whose holder calls after six that wait too."""
    ring, sent = Ring(c, courier, 2, "--concurrency", concurrency, "--memory", 256), []
    first, second = ring.vms
    c.keel("vm", "set", second, concurrency=64)
    with ThreadPoolExecutor(16) as pool:
        try:
            for requests, where, taken in (([(1, 1, b"", "?lock&gate")], second, 1),
                                           ([(0, 1, b"", f"?lock&pass&mib={mib}")], second, 2),
                                           ([(1, 0, b"", "?lock")], second, 3),  # It hides who calls.
                                           ([(1, 1, b"", "?pass")] * 6, first, full)):
                sent += [pool.submit(ring.ask, *request) for request in requests]
                c.wait_for_vm(where, lambda vm: vm["open_requests"] - vm["queued_requests"] >= taken)
                time.sleep(0.5)  # Requests that are taken within one tick have no order.
            ring.send(1, 0, b"", "?open")
            wait_for(lambda: all(each.done() for each in sent), "the answers", 60)
            answers = [each.result() for each in sent]
            assert all(one.body == b"0 delivered" or b"no memory" in one.body for one in answers)
            assert [c.vm(vm)["calls_in_doubt"] for vm in ring.vms] == [0, 0]
            return sorted(one.status for one in answers)
        finally:
            for vm in ring.vms:
                c.keel("vm", "delete", vm, accept_loss=True)


@pytest.mark.parametrize("mib", [1, 130], ids=["small", "half-the-memory"])
def test_a_call_gets_in_though_requests_wait_for_locks_in_both_vms(c, courier, mib):  # noqa: F811
    assert statuses_with_locks_in_both_vms(c, courier, mib, concurrency=4, full=7) == [200] * 9


@pytest.mark.parametrize("mib", [1, 130], ids=["small", "half-the-memory"])
def test_calls_are_refused_if_those_have_all_the_places(c, courier, mib):  # noqa: F811
    """Four calls find no place. They are refused in turn, until that has come to the lock holder's."""
    statuses = statuses_with_locks_in_both_vms(c, courier, mib, concurrency=1, full=4)
    assert statuses in [[200] * (9 - refused) + [503] * refused for refused in range(1, 5)]


def test_a_call_back_passes_more_small_calls_than_may_be_open(c, clerk):  # noqa: F811
    vms = Ring(c, clerk, 2, "--memory", 1024, "--concurrency", 64).vms

    def fan_out(vm, other):
        question = f"/{other}/check?" + urlencode({"path": f"/{vm}/", "late": 1})
        batch = "/batch?" + urlencode({"n": 1100, "path": question})
        return reply_to(c, vm, "batch/1", path=batch, timeout=180)

    with ThreadPoolExecutor() as pool:
        batches = [pool.submit(fan_out, *vms), pool.submit(fan_out, *vms[::-1])]
        for vm in vms:  # Both outlets are full before either VM calls back.
            c.wait_for_vm(vm, lambda state: state["open_calls"] >= 1024)
        for batch in batches:
            assert (reply := batch.result()) and reply.body.endswith(b"\n1100")


@pytest.mark.parametrize("hops, body, query, memory, why", [
    (6, 1, "?mib=20", 64, b"has no memory for it"),
    (40, 2**20, "", 512, b"too many of the VM's calls are open")], ids=["memory", "calls"])
def test_a_chain_that_can_never_fit_is_refused_and_its_vms_go_on(
        c, courier, hops, body, query, memory, why):  # noqa: F811
    ring = Ring(c, courier, 2, "--memory", memory, "--concurrency", 1)
    answer = ring.ask(0, hops, bytes(body), query)
    assert answer.status == 503 and why in answer.body, answer.body
    for first, vm in enumerate(ring.vms):
        ring.send(first, 2, bytes(body), query)
        assert c.vm(vm)["calls_in_doubt"] == 0


def test_calls_that_get_in_while_their_caller_is_slow_do_not_end_a_service(c, clerk):  # noqa: F811
    """Each asks its caller a question, and then takes 11 MiB. The store has memory for five, as it should."""
    front, store = Ring(c, clerk, 2, "--memory", 72, "--concurrency", 2).vms
    c.keel("vm", "set", front, concurrency=64)
    report = f"/{store}/report?" + urlencode({"path": f"/{front}/gate", "size": 11 << 20})
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(reply_to, c, front, "batch/1", timeout=90,
                            path="/batch?" + urlencode({"n": 8, "path": report}))
        c.wait_for_vm(store, lambda vm: vm["open_calls"] == 8)
        assert reply_to(c, front, "opener/1", path="/open").status == 200
        reply = batch.result()
    assert c.vm(store)["state"] == "running"
    assert reply and reply.body.endswith(b"\n8")
