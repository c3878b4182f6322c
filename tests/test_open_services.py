"""Known issues with the requests, calls and replies of services."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urlencode

from harness import wait_for
from https_receiver import response
from test_http_outlets import Relay, c, program, receiver  # noqa: F401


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
