"""Whether a request that waits for an outlet keeps its place among a service's concurrency."""

from concurrent.futures import ThreadPoolExecutor

import test_http_outlets as outlets
from harness import wait_for
from https_receiver import BREAK, Gate, Receiver

c, program, receiver, relay = outlets.c, outlets.program, outlets.receiver, outlets.relay


def test_a_request_keeps_its_place_while_its_receiver_is_only_slow(c, relay):
    c.keel("vm", "set", relay.name, concurrency=4)
    gate = Gate()
    place = relay.place(*[gate] * 12)
    with ThreadPoolExecutor(12) as pool:
        statuses = pool.map(lambda n: relay.call(place, body=f"pay {n}").status, range(12))
        try:
            wait_for(lambda: len(place.arrivals) > 6 or "places" in c.vm(relay.name)["reason"], "a queue")
            assert len(place.arrivals) <= 6
        finally:
            gate.open()
        assert list(statuses) == [201] * 12


def test_requests_for_a_failing_receiver_keep_no_others_out(c, relay):
    c.keel("vm", "set", relay.name, concurrency=2)
    gate = Gate()
    places = [relay.place(BREAK, BREAK, gate, outlet="keyed") for _ in range(2)]
    with ThreadPoolExecutor() as pool:
        statuses = pool.map(lambda place: relay.call(place).status, places)
        try:
            wait_for(lambda: all(place.arrivals for place in places), "the calls to fill its places")
            assert pool.submit(relay.call, relay.place()).result(60).status == 201
        finally:
            gate.open()
        assert list(statuses) == [201] * 2


def test_a_request_keeps_its_place_while_its_bank_is_only_slow_to_swap(cluster, program, tmp_path):
    with Receiver(cluster, tmp_path) as receiver, ThreadPoolExecutor(12) as pool:
        relay = outlets.Relay(cluster, program, "--outlet", "default", "--outlet", "plain",
                              receiver=receiver.add_outlets())
        cluster.keel("vm", "set", relay.name, concurrency=4)
        cluster.bank("behave", reply_ms=[1500, 1500])
        swaps = [pool.submit(relay.call, "", body=f"number={n}&key=k{n}&value=v") for n in range(1, 13)]
        given = []
        cluster.wait_for_vm(relay.name, lambda vm: given.append(vm["open_requests"] - vm["queued_requests"])
                            or all(swap.done() for swap in swaps), timeout=120)
        assert max(given) <= 6 and [swap.result().status for swap in swaps] == [200] * 12
