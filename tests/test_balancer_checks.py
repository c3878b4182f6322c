"""A load balancer can ask which hosts reach a hostname's VM."""

import ssl
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from harness.haproxy import haproxy
from test_gateway import Web, ask, is_ready, program  # noqa: F401


def check(cluster, host, hostname):
    return ask(cluster, cluster.ip(host), f"/readyz?serves={hostname}", method="GET", via=host).status


def pay(balancer):
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=balancer.ca))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
    with opener.open(f"{balancer.url}/?tag=t", b"", 60) as response:
        return response.status


def await_log(folder, *lines):
    wait_for(lambda: all(line in (folder / "log").read_text() for line in lines), f"HAProxy to say {lines}")


@pytest.fixture
def service(cluster, program):  # noqa: F811
    service = Web(cluster, program, "--hosts", "h1,h2,h3", "--expose", "localhost")
    for host in cluster.hosts:
        wait_for(lambda: is_ready(cluster, host) and check(cluster, host, "localhost") == 200, host)
    return service


def test_the_hostname_can_be_left_out_only_while_one_vm_is_exposed(cluster, service, program):  # noqa: F811
    assert [check(cluster, "h4", name) for name in ("", "LOCALHOST.", "other.example", "%zz")] == [
        200, 200, 404, 400]
    other = Web(cluster, program)
    wait_for(lambda: check(cluster, "h4", other.hostname) == 200, "the new hostname")
    assert check(cluster, "h4", "") == 404


@pytest.mark.network_faults
def test_in_a_split_haproxy_uses_the_hosts_on_the_vms_side(cluster, service, tmp_path):
    with haproxy(cluster, tmp_path / "haproxy") as balancer:
        cluster.dev("partition", "h1", "h2")
        await_log(tmp_path / "haproxy", "any-ready-host/h1 is DOWN", "any-ready-host/h2 is DOWN",
                  "payments/h3 is ", "payments/h4 is ")
        assert [host for host in cluster.hosts if check(cluster, host, "localhost") == 200] == ["h1", "h2"]
        assert [pay(balancer) for _ in range(8)] == [200] * 8
    cluster.dev("heal")


@pytest.mark.no_stand_ins
def test_requests_are_held_while_no_host_reaches_the_vm(cluster, service, tmp_path):
    with haproxy(cluster, tmp_path / "haproxy") as balancer, ThreadPoolExecutor() as pool:
        fault = cluster.dev("kill", "h1", "h2")["fault"]
        await_log(tmp_path / "haproxy", "payments/h1 is DOWN", "payments/h2 is DOWN")
        early = pool.submit(pay, balancer)
        await_log(tmp_path / "haproxy", "payments/h3 is stopping", "payments/h4 is stopping")
        late = pool.submit(pay, balancer)
        with pytest.raises(TimeoutError):
            late.result(timeout=1)
        cluster.dev("heal", fault)
        assert (early.result(), late.result(), service.runs(via="h4")) == (200, 200, {"t": 2})
