"""A slow request neither stops a ring of calls nor ends one of its services."""

import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest

from test_call_cycles import Ring, courier  # noqa: F401
from test_http_outlets import c  # noqa: F401
from test_languages import GO, SOURCES, output
from test_open_services import reply_to
from test_services import parsed


@pytest.fixture(scope="module")
def ringer(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "ringer"
    output(GO, "build", "-o", path, SOURCES / "ringer.go")
    return path


@pytest.mark.parametrize("hops, clients, rounds", [
    pytest.param(16, 1, 1, id="deep"),
    pytest.param(5, 24, 20, id="busy")])
def test_calls_go_round_beside_a_long_request_and_a_cache(c, ringer, hops, clients, rounds):  # noqa: F811
    vms = Ring(c, ringer, 2, "--memory", 128, "--concurrency", 4).vms
    for vm in vms:
        assert reply_to(c, vm, "cache/1", path="/cache?n=64", timeout=30).status == 200
        assert reply_to(c, vm, "poller/1", path=f"/slow?n={int(time.time()) + 3600}", timeout=1) is None
    deadline = time.monotonic() + 45

    def client(me):
        path = "".join(f"/{vms[(me + hop + 1) % 2]}" for hop in range(hops)) + "/"
        for number in range(1, rounds + 1):
            assert (left := deadline - time.monotonic()) > 0
            reply = reply_to(c, vms[me % 2], f"client{me}/{number}", path=path, timeout=left)
            assert reply and parsed(reply.body).status == 200

    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(client, range(clients)))


def test_a_slow_handler_causes_no_refusal(c, ringer):  # noqa: F811
    front, store = Ring(c, ringer, 2, "--memory", 512, "--concurrency", 4).vms
    question = f"/{store}/{front}/slow?n={int(time.time()) + 25}"
    reply = reply_to(c, front, "batch/1", timeout=70, path="/batch?" + urlencode({"n": 40, "path": question}))
    assert reply and parsed(reply.body).body == b"map[200:40]"


def test_handlers_that_sleep_before_they_take_memory_do_not_end_a_service(c, courier):  # noqa: F811
    """Each takes 11 MiB. The store has memory for five, as it should, and awaits a call of its own."""
    ring = Ring(c, courier, 2, "--memory", 72, "--concurrency", 2)
    store, front = ring.vms
    c.keel("vm", "set", front, concurrency=64)
    query = f"?doze={int(time.time()) + 25}"
    with ThreadPoolExecutor(16) as pool:
        own = pool.submit(ring.ask, 0, 1, b"", query)
        c.wait_for_vm(store, lambda vm: vm["open_calls"] == 1)
        answers = list(pool.map(lambda _: ring.ask(1, 1, b"", query), range(12)))
    assert c.vm(store)["state"] == "running" and own.result().status == 200
    assert {answer.status for answer in answers} == {200, 503}
    assert all(b"no memory" in answer.body for answer in answers if answer.status == 503)
