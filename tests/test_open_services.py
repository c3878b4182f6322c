"""Known issues with the requests, calls and replies of services."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urlencode

from harness import wait_for
from https_receiver import response
from open_bugs import open_bug
from test_gateway import program as exposed  # noqa: F401
from test_http_outlets import Relay, c, program, receiver  # noqa: F401
from test_services import Service

MB = 10**6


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
