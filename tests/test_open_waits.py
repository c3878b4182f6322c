"""Keel cannot see what a request waits for inside its program."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import urlencode

from open_bugs import open_bug
from test_call_cycles import Ring, courier  # noqa: F401
from test_open_services import reply_to
from test_services import parsed
from test_slow_rings import ringer  # noqa: F401
from test_waiting_work import crowd_of, dead_outlet, london, open_requests, payments, program  # noqa: F401


@open_bug("a ring with no memory left waits for ever if one of its requests waits for a lock")
def test_a_chain_that_can_never_fit_is_refused_though_it_holds_a_lock(steady_cluster, courier):  # noqa: F811
    c = steady_cluster
    ring = Ring(c, courier, 2, "--memory", 64, "--concurrency", 2)
    first, second = ring.vms
    c.keel("vm", "stop", second)
    with ThreadPoolExecutor() as pool:
        try:
            chain = pool.submit(ring.ask, 0, 6, b"", "?lock&mib=24")
            c.wait_for_vm(first, lambda vm: vm["open_calls"] == 1)
            waiter = pool.submit(ring.send, 0, 0, b"", "?lock")
            c.wait_for_vm(first, lambda vm: (vm["open_requests"], vm["queued_requests"]) == (2, 0))
            c.keel("vm", "start", second)
            assert chain.result(15).status == 503
            waiter.result(5)
        finally:
            for vm in ring.vms:
                c.keel("vm", "delete", vm, accept_loss=True)


@open_bug("a batch and the sleeping handlers that it brings in pass for one long chain", race=True)
def test_a_batch_whose_calls_back_sleep_before_they_take_memory_does_not_end_its_service(
        steady_cluster, ringer):  # noqa: F811
    """Each takes 11 MiB, and the store has memory for five. The batch calls just after each has come."""
    c = steady_cluster
    store, front = Ring(c, ringer, 2, "--memory", 96, "--concurrency", 2).vms
    c.keel("vm", "set", front, concurrency=64)
    question = f"/{front}/{store}/slow?dear&n={int(time.time()) + 4}"
    reply = reply_to(c, store, "batch/1", timeout=30, path="/batch?" + urlencode({"n": 12, "path": question}))
    assert c.vm(store)["state"] == "running"
    assert reply and parsed(reply.body).body == b"map[200:12]"


@open_bug("payments for a dead outlet hold up one for another that has all their words")
def test_a_payment_passes_those_for_a_dead_outlet_that_look_like_it(
        cluster, london, program, crowd_of):  # noqa: F811
    with ExitStack() as outage:
        service = outage.enter_context(dead_outlet(cluster, london, program, 24))
        with crowd_of(service) as crowd:
            payments(crowd, range(1, 501), "?path=/swap?outlet=/london")
            open_requests(service, 500)
            with outage:
                payment = crowd.send(501, b"number=1&key=k&value=v", "?path=/swap?payee=london-outlet")
                assert payment.result(5)[0] == 200
