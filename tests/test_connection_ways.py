"""Each way in which a connection can end gives what Linux gives, by address and by tunnel."""

import fcntl
import itertools
import socket
import struct
import subprocess
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import pytest

from harness import BUILD, wait_for
from harness.connections import RoutedNetwork, ip, tunnel
from test_files import PYTHON, console, python_root, write
from test_owed_swaps import owed
from test_restart import REFUSED, keel

pytestmark = pytest.mark.network_faults

BANK = (RoutedNetwork.PEER, 9000)
TCP_REPAIR = 19
BATCH = b"pay\n" * 2000
WAYS = list(itertools.product(["close", "shutdown", "both", "linger", "abort", "exit"], ["read", "unread"]))

# Each connection has a thread, which writes once the bank has greeted it.
PAYER = """
import concurrent.futures, os, socket, struct, sys
def pay(way):
    ending, greeting = way.split("-")
    bank = socket.socket()
    bank.connect((sys.argv[1], 9000))
    bank.sendall(f"{way:20}".encode())
    bank.recv(1, socket.MSG_PEEK if greeting == "unread" else 0)
    bank.sendall(b"pay\\n" * 2000)
    if ending in ("shutdown", "both"):
        bank.shutdown(socket.SHUT_WR if ending == "shutdown" else socket.SHUT_RDWR)
    if ending in ("linger", "abort"):
        bank.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60 * (ending == "linger")))
    if ending != "exit":
        bank.close()
    return bank
banks = list(concurrent.futures.ThreadPoolExecutor(99).map(pay, sys.argv[2:]))
os._exit(0)
"""

# It pays on one connection after another, and closes each with the greeting unread.
HASTY = """
import socket, sys, time
banks = [socket.create_connection((sys.argv[1], 9000)) for _ in range(int(sys.argv[2]))]
for bank in banks:
    bank.recv(1, socket.MSG_PEEK)
for bank in banks:
    bank.sendall(b"pay")
    bank.close()
    time.sleep(0.02)
time.sleep(600)
"""

# It greets, and counts what it reads before each connection's end.
BOOKS = """
import socket
listener = socket.create_server(("", 7000))
print("listening")
while True:
    client, count = listener.accept()[0], 0
    client.sendall(b"!")
    try:
        while piece := client.recv(1 << 20):
            count += len(piece)
    except ConnectionResetError:
        print("read", count, "before a reset")
    client.close()
"""

# It pays a bank that has closed. With `report`, its end then waits for a slow reader.
LATE_PAYER = """
import os, select, socket, sys, time
if "idle" in sys.argv:
    time.sleep(600)
bank = socket.create_connection((sys.argv[1], 9000))
bank.recv(1)
bank.sendall(b"pay\\n")
if "report" in sys.argv:
    watch = select.poll()
    watch.register(bank, 0)
    watch.poll()
    report = socket.create_connection((sys.argv[1], 9000))
    report.sendall(bytes(200_000))
    print("exits")
os._exit(0)
"""

# It ends its batch when the bank says so.
UPLOADER = """
import socket, sys
with socket.create_connection((sys.argv[1], 9000)) as bank:
    bank.sendall(b"pay\\n")
    bank.recv(1)
print("closed")
"""

# It tells the bank where it lives, and dials again whenever its connection ends.
READER = """
import socket, sys
probe = socket.socket(type=socket.SOCK_DGRAM)
probe.connect((sys.argv[1], 9000))
while True:
    try:
        with socket.create_connection((sys.argv[1], 9000)) as bank:
            bank.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000)
            state = bank.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)[0]
            bank.sendall(f"{probe.getsockname()[0]} {state}".encode())
            while piece := bank.recv(99):
                bank.sendall(piece)
    except OSError as error:
        print(error)
"""

# Each request's payment is larger than a first window, so some of it leaves after the response.
TELLER = """
import http.server, socket, sys
class Teller(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        with socket.create_connection((sys.argv[1], 9000)) as bank:
            bank.sendall(bytes(100_000))
        self.send_response(200)
        self.send_header("content-length", 0)
        self.end_headers()
http.server.HTTPServer(("", 8080), Teller).serve_forever()
"""


@pytest.fixture
def routed(cluster):
    with RoutedNetwork.around(cluster) as network:
        yield network


@pytest.fixture
def bank(routed):
    with routed.among_peers():
        server = socket.create_server(BANK)
    with server:
        server.settimeout(60)
        yield server


def create(cluster, tmp_path, source, *options, arguments=()):
    root = python_root(tmp_path / "root")
    write(root / "app", main=source)
    return cluster.keel("vm", "create", "till", "--root", root, "--program", PYTHON, "--memory", 256,
                        "--up-after", 0, *options, "--", "-uB", "/app/main.py", *arguments)


def create_payer(cluster, tmp_path, path, source, *arguments):
    """Gives what carries its connections."""
    rule = "{}:{}".format(*BANK)
    create(cluster, tmp_path, source, "--connect", rule, "--safe-to-end", "on-exit",
           *(["--address", "auto"] if path == "address" else []), arguments=[BANK[0], *arguments])
    return tunnel(cluster, "till", reverse=[rule]) if path == "tunnel" else nullcontext()


def read_to_end(connection):
    got = b""
    try:
        while piece := connection.recv(1 << 20):
            got += piece
        return got, "end"
    except ConnectionResetError:
        return got, "reset"


def collect(bank, meanwhile=lambda: None):
    connections = {}
    for _ in WAYS:
        connection = bank.accept()[0]
        connection.settimeout(60)
        connections[connection.recv(20).decode().strip()] = connection
    for connection in connections.values():
        connection.sendall(b"!")
    meanwhile()
    results = {}
    for way, connection in connections.items():
        with connection:
            got, end = read_to_end(connection)
            results[way] = (len(got), end)
    return results


@pytest.mark.parametrize("fault", ["steady", "failover"])
@pytest.mark.parametrize("path", ["address", "tunnel"])
def test_each_ending_delivers_what_was_written(cluster, routed, bank, tmp_path, path, fault):
    def fail_over():
        if fault == "failover":
            cluster.dev("kill", primary)

    ways = ["-".join(way) for way in WAYS]
    with subprocess.Popen([PYTHON, "-c", PAYER, BANK[0], *ways], stdout=subprocess.DEVNULL):
        on_linux = collect(bank)
    assert {size for size, _ in on_linux.values()} == {len(BATCH)}
    with create_payer(cluster, tmp_path, path, PAYER, *ways):
        primary = cluster.wait_until_protected("till")["primary"]
        if path == "address":  # The next hop must outlive the primary.
            routed.route_to(min(set(cluster.hosts) - {primary}))
        assert collect(bank, fail_over) == on_linux


@pytest.mark.parametrize("fault", ["backups", "next hop"])
def test_what_came_before_an_abort_outlasts_a_fault_among_the_hosts(cluster, routed, bank, tmp_path, fault):
    count = 100
    with create_payer(cluster, tmp_path, "address", HASTY, count):
        vm = cluster.wait_until_protected("till")
        backups = sorted({replica["host"] for replica in vm["replicas"]} - {vm["primary"]})
        routed.route_to(backups[0])
        connections = [bank.accept()[0] for _ in range(count)]
        for connection in connections:
            connection.settimeout(60)
            connection.sendall(b"!")
        got = [read_to_end(connection)[0] for connection in connections[:5]]
        if fault == "backups":
            cluster.dev("pause", *backups)
            time.sleep(1.5)  # Longer than a lease.
            cluster.dev("resume", *backups)
        else:
            routed.route_to(vm["primary"])
            cluster.dev("kill", backups[0])
        got += [read_to_end(connection)[0] for connection in connections[5:]]
    assert got == [b"pay"] * count


def test_a_tunnel_passes_on_all_that_it_has_acknowledged_before_a_reset(cluster, tmp_path):
    size = 2_000_000
    create(cluster, tmp_path, BOOKS, "--listen", 7000)
    wait_for(lambda: "listening" in console(cluster, "till"), "the program")
    with tunnel(cluster, "till", 7000) as way:
        for _ in range(5):
            with socket.create_connection(way.ports[7000], 60) as client:
                client.recv(1, socket.MSG_PEEK)
                client.sendall(bytes(size))
                while struct.unpack("i", fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)))[0] > 0:
                    pass
        wait_for(lambda: console(cluster, "till").count("reset") == 5, "the resets")
    assert console(cluster, "till").count(f"read {size} before") == 5


def losses(cluster):
    return [swap["tcp"] for swap in owed(cluster, "till")["swaps"]]


@pytest.mark.parametrize("path", ["address", "tunnel"])
def test_a_job_that_pays_a_closed_bank_and_exits_at_once_is_not_finished(cluster, bank, tmp_path, path):
    with create_payer(cluster, tmp_path, path, LATE_PAYER):
        bank.accept()[0].close()
        cluster.wait_for_vm("till", lambda vm: vm["exit"] and not vm["has_paid"])
    assert any("lost 4 bytes" in loss for loss in losses(cluster)), losses(cluster)


def test_a_job_whose_tunnel_is_stopped_before_its_streams_end_is_not_finished(cluster, bank, tmp_path):
    with create_payer(cluster, tmp_path, "tunnel", UPLOADER) as way, bank.accept()[0] as connection:
        assert connection.recv(99) == b"pay\n"
        ip(f"rule add to {BANK[0]} ipproto tcp dport {BANK[1]} blackhole")
        try:
            connection.sendall(b"!")
            wait_for(lambda: "closed" in console(cluster, "till"), "the close")
            way.process.terminate()
            cluster.wait_for_vm("till", lambda vm: vm["exit"] and not vm["has_paid"])
        finally:
            ip(f"rule del to {BANK[0]} ipproto tcp dport {BANK[1]} blackhole")
    assert losses(cluster)


@pytest.mark.parametrize("path", ["address", "tunnel"])
def test_a_job_whose_end_a_firewall_refuses_is_not_finished(cluster, bank, tmp_path, path):
    with create_payer(cluster, tmp_path, path, UPLOADER), bank.accept()[0] as connection:
        assert connection.recv(99) == b"pay\n"
        ip(f"rule add to {BANK[0]} ipproto tcp dport {BANK[1]} blackhole")  # Or a quick FIN could arrive.
        try:
            connection.sendall(b"!")
            wait_for(lambda: "closed" in console(cluster, "till"), "the close")
            # In this mode a socket goes with no word, so the FIN meets a bare reset, as from a firewall.
            connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
            connection.close()
        finally:
            ip(f"rule del to {BANK[0]} ipproto tcp dport {BANK[1]} blackhole")
        cluster.wait_for_vm("till", lambda vm: vm["exit"] and not vm["has_paid"])
    assert any("not the end of their stream" in loss for loss in losses(cluster)), losses(cluster)


@pytest.mark.parametrize("reads_the_end", [False, True])
def test_a_job_whose_bank_aborts_beyond_its_tunnel_is_finished(cluster, bank, tmp_path, reads_the_end):
    with create_payer(cluster, tmp_path, "tunnel", UPLOADER), bank.accept()[0] as connection:
        assert connection.recv(99) == b"pay\n"
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.sendall(b"!")
        if reads_the_end:  # Linux has yet to acknowledge that.
            assert connection.recv(99) == b""
        connection.close()
        cluster.wait_for_vm("till", lambda vm: vm["exit"] and not vm["has_paid"])
    assert losses(cluster) == []


def test_a_restart_during_the_drain_forgives_no_loss(cluster, bank, tmp_path):
    bank.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    create_payer(cluster, tmp_path, "address", LATE_PAYER, "report")
    bank.accept()[0].close()
    with bank.accept()[0] as report, ThreadPoolExecutor() as pool:
        wait_for(lambda: "exits" in console(cluster, "till"), "the exit")
        restarting = pool.submit(keel, cluster, "vm", "restart", "till", "--program", PYTHON, "--up-after", 0,
                                 "--", "-uB", "/app/main.py", "idle")
        cluster.wait_for_vm("till", lambda vm: vm["restarting"] == "stopping")
        with suppress(ConnectionError):
            read_to_end(report)
        assert restarting.result().returncode == REFUSED
    assert any("lost 4 bytes" in loss for loss in losses(cluster)), losses(cluster)


def test_a_service_that_writes_only_inside_its_requests_can_be_restarted(cluster, bank, tmp_path):
    bank.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    create(cluster, tmp_path, TELLER, "--connect", "{}:{}".format(*BANK), "--address", "auto", "--http", 8080,
           "--safe-to-end", "between-requests", arguments=[BANK[0]])
    assert " 200 " in cluster.send("till", "pay")
    with bank.accept()[0] as connection:
        assert read_to_end(connection) == (bytes(100_000), "end")
    cluster.keel("vm", "restart", "till", "--program", PYTHON, "--up-after", 0)


def test_a_program_learns_its_address_and_its_connections_state_and_reads_no_urgent_byte(
        cluster, bank, tmp_path):
    create_payer(cluster, tmp_path, "address", READER)
    connection, (address, _) = bank.accept()
    with connection:
        assert connection.recv(99).decode() == f"{address} 1"
        connection.send(b"1", socket.MSG_OOB)
        connection.sendall(b"00")
        assert connection.recv(99) == b"00"


def test_a_guest_learns_that_its_tunnel_was_killed(cluster, bank, tmp_path):
    with create_payer(cluster, tmp_path, "tunnel", READER) as first, bank.accept()[0] as connection:
        assert connection.recv(99)
        connection.sendall(b"idle")
        assert connection.recv(99)
        wait_for(lambda: cluster.keel("vm", "connections", "till")["connections"][0]["unacknowledged"] == 0,
                 "the guest to have nothing to repeat")
        first.process.kill()
        with tunnel(cluster, "till", reverse=["{}:{}".format(*BANK)]), bank.accept()[0] as second:
            assert second.recv(99)
    wait_for(lambda: "reset by peer" in console(cluster, "till"), "the error")


def test_a_tunnel_whose_output_is_closed_outlives_its_host(cluster, bank, tmp_path):
    create_payer(cluster, tmp_path, "tunnel", READER)
    command = [BUILD / "bin/keel", "--profile", cluster.profile, "connect", "till",
               "--reverse={}:{}".format(*BANK)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            assert process.stdout.readline()
            process.stdout.close()
            with bank.accept()[0] as connection:
                connection.settimeout(60)
                assert connection.recv(99)
                for host in cluster.hosts:
                    cluster.wait_until_protected("till")
                    cluster.dev("restart", host)
                    connection.sendall(host.encode())
                    assert connection.recv(99) == host.encode()
        finally:
            process.kill()


def test_a_host_that_can_pass_no_packet_is_not_ready(cluster, routed):
    def is_ready(host):
        with suppress(TimeoutError):
            return cluster.call("GET", "/readyz", via=[host], timeout=0).status == 200

    def ready_hosts():
        return set(filter(is_ready, cluster.hosts))

    first, second, *rest = cluster.hosts
    wait_for(lambda: ready_hosts() == set(cluster.hosts), "all to be ready")
    ip(f"link delete keel-{first}")
    cluster.dev("partition", second)
    wait_for(lambda: ready_hosts() == set(rest), "two hosts to say so")


def test_a_tunnel_outlives_a_rule_that_a_failed_rollout_takes_away_for_a_moment(cluster, bank, tmp_path):
    with create_payer(cluster, tmp_path, "tunnel", READER) as way:
        with bank.accept()[0] as connection:
            cluster.keel("vm", "set", "till", "--connect", "other.example:9000")
            read_to_end(connection)
        cluster.keel("vm", "set", "till", "--connect", "{}:{}".format(*BANK))
        with bank.accept()[0] as connection:
            assert connection.recv(99) and way.process.poll() is None
