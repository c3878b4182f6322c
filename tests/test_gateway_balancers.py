"""What a load balancer in front of the gateways relies on."""

import os
import signal
import ssl
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from harness.haproxy import haproxy
from test_gateway import Web, is_ready, program, web  # noqa: F401


@pytest.mark.network_faults
def test_a_host_that_reaches_only_the_lease_store_is_not_ready(cluster):
    wait_for(lambda: is_ready(cluster, "h4"), "a ready gateway")
    cluster.dev("partition", "h4", "--from", "h1", "h2", "h3")
    wait_for(lambda: not is_ready(cluster, "h4"), "the host to say that it is cut off", 30)
    wait_for(lambda: is_ready(cluster, "h1"), "the others to stay ready")
    cluster.dev("heal")


def test_haproxy_lets_a_stopping_host_finish_its_requests(cluster, program, tmp_path):  # noqa: F811
    service = Web(cluster, program, "--hosts", "h1,h2,h3", "--expose", "localhost")
    wait_for(lambda: all(is_ready(cluster, host) for host in cluster.hosts), "ready gateways")
    with haproxy(cluster, tmp_path / "haproxy") as balancer, ThreadPoolExecutor(12) as pool:
        tls = ssl.create_default_context(cafile=balancer.ca)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=tls))
        answers = [pool.submit(opener.open, f"{balancer.url}/?tag=t&hold", b"", 60) for _ in range(12)]
        wait_for(lambda: service.runs() == {"t": 12}, "the requests to run")
        os.kill(cluster.server("h4")["pid"], signal.SIGTERM)
        wait_for(lambda: "payments/h4" in (tmp_path / "haproxy/log").read_text(), "HAProxy to notice")
        service.ask("/release?tag=t")
        assert [answer.exception() for answer in answers] == [None] * 12
    cluster.dev("restart", "h4")


def test_a_client_cannot_hide_what_a_balancer_went_by(web):  # noqa: F811
    headers = {"Connection": "Host, X-Forwarded-For", "X-Forwarded-For": "192.0.2.1"}
    head = web.ask(headers=headers).json()["head"]
    assert {f"Host: {web.hostname}", "X-Forwarded-For: 192.0.2.1"} <= set(head.split("\r\n"))
