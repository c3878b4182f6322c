"""No caller can shut out another, or hold up what a host does for itself."""

import json
import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPResponse, HTTPSConnection
from pathlib import Path

import pytest

from harness import keel, wait_for
from harness.api import tls_context


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3, racks=3, stand_ins=True)


@pytest.fixture
def ask(cluster):
    """Sends h1 the head of a request on a connection that stays open, and reads nothing."""
    host, port = cluster.servers["h1"]["address"].split(":")
    with ExitStack() as stack:
        def send(tls, line, length=0):
            connection = stack.enter_context(
                tls.wrap_socket(socket.create_connection((host, port), 30), server_hostname=host))
            connection.sendall(f"{line} HTTP/1.1\r\nContent-Length: {length}\r\n".encode()
                               + (b"Expect: 100-continue\r\n\r\n" if length else b"\r\n"))
            return connection
        yield send


def issue(cluster, name, **options):
    return tls_context(Path(keel("cert", "issue", name, dir=cluster.directory, **options)["profile"]).parent)


def status_of(connection):
    with closing(HTTPResponse(connection)) as response:
        response.begin()
        return response.status


def test_a_viewer_that_has_its_share_is_refused_and_others_are_served(cluster, ask):
    cluster.create_vm("teller", hosts=["h2", "h3", "h1"])
    greedy, modest = (issue(cluster, name, viewer=True) for name in ("greedy", "modest"))

    def refused():  # An event ends the waits.
        for _ in range(80):
            ask(greedy, "GET /v1/hosts/h2/events?after=end&wait_ms=30000")
        return status_of(ask(greedy, "GET /healthz")) == 429
    wait_for(refused, "a refusal")
    assert status_of(ask(modest, "GET /v1/status")) == 200
    assert status_of(ask(cluster.tls, "GET /v1/vms/teller/console")) == 200


def test_a_client_with_a_stuck_vm_leaves_connections_for_others(cluster, ask):
    script = cluster.directory / "servers/h1/run"
    script.write_text(script.read_text().replace("exec keeld", "ulimit -n 1024; exec keeld"))
    cluster.dev("restart", "h1")
    cluster.get("/readyz", via=["h1"])
    for vm in ("stuck", "other"):
        cluster.create_vm(vm, hosts=["h1", "h2", "h3"])
    busy, quiet = issue(cluster, "busy", vm="stuck"), issue(cluster, "quiet", vm="other")
    cluster.dev("pause", "bank")
    for number in range(1, 300):
        payment = f"settle {number} paid".encode()
        connection = ask(busy, f"PUT /v1/vms/stuck/inbox/a/{number}", len(payment))
        assert connection.recv(100).startswith(b"HTTP/1.1 100")
        connection.sendall(payment)
    assert status_of(ask(quiet, "PUT /v1/vms/other/inbox/b/1")) == 200
    assert status_of(ask(cluster.tls, "GET /healthz")) == 200


def test_uploads_past_the_budget_are_refused_before_they_are_read(cluster, ask):
    def upload():
        connection = ask(cluster.tls, "PUT /v1/vms/shop/root?program=/app", 400 << 20)
        return connection, int(connection.recv(100).split()[1])

    uploads = [upload() for _ in range(3)]
    assert [status for _, status in uploads] == [100, 100, 429]
    uploads[0][0].close()
    wait_for(lambda: upload()[1] == 100, "room for another")


def test_an_operators_unread_answers_are_bounded_in_bytes(cluster, ask):
    folder = Path(cluster.servers["h1"]["events"]).with_name("audit")
    folder.mkdir(exist_ok=True)
    with open(folder / "large.jsonl", "w") as file:
        file.truncate(15 << 20)
    greedy, line = issue(cluster, "greedy", operator=True), "GET /v1/hosts/h1/audit/large"
    assert [status_of(ask(greedy, line)) for _ in range(14)] == [200] * 13 + [429]
    assert status_of(ask(greedy, "GET /v1/status")) == 200
    assert status_of(ask(cluster.tls, line)) == 200


def test_a_client_cannot_have_a_host_search_for_many_vms_at_once(cluster, ask):
    greedy = issue(cluster, "greedy", vm="*")
    cluster.dev("kill", "lease-store")
    searches = [ask(greedy, "GET /v1/vms/nowhere/id") for _ in range(200)]
    assert 429 in {status_of(search) for search in searches}
    cluster.dev("restart", "lease-store")


def test_the_kernel_would_kill_a_runner_before_the_daemon(cluster):
    cluster.create_vm("teller", hosts=["h1", "h2", "h3"])
    cluster.send("teller", "count")
    daemon = next(one["pid"] for one in cluster.dev("status")["servers"] if one["name"] == "h1")
    scores = {}
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.getpgid(int(folder.name)) == os.getpgid(daemon):
                scores[(folder / "comm").read_text().strip()] = int((folder / "oom_score_adj").read_text())
    assert scores["keel-runner"] == 1000


def test_callers_share_the_lists_that_status_needs(cluster):
    def lists():
        return cluster.metric(asked, 'keel_lease_requests_total{about="vm"}')

    def poll(connection):
        with closing(connection):
            for _ in range(3):
                connection.request("GET", "/v1/vms")
                assert json.load(connection.getresponse())["vms"] == []

    controller = wait_for(lambda: cluster.keel("status")["controller"], "a controller")
    asked, silent = (host for host in cluster.hosts if host != controller)
    cluster.dev("pause", silent)  # So each gathering lasts half a second.
    connections = [HTTPSConnection(cluster.servers[asked]["address"], context=cluster.tls) for _ in range(60)]
    for connection in connections:
        connection.connect()
    before = lists()
    with ThreadPoolExecutor(len(connections)) as pool:
        list(pool.map(poll, connections))
    assert 0 < lists() - before < 3 * len(connections) / 2
