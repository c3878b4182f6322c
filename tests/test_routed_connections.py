"""TCP connections by the hosts' TUN devices, to peers in a namespace of the test's own."""

import json
import random
import socket
import struct
import subprocess
from contextlib import ExitStack

import pytest

from harness import BUILD, wait_for
from harness.connections import Counter, RoutedNetwork, create_redis, ip
from test_files import PYTHON, python_root, write

pytestmark = pytest.mark.network_faults

SYN = 2

# It listens at two ports, and dials whatever a request names.
EXPLORER = """
import errno, http.server, socket
listeners = [socket.create_server(("", port)) for port in (7000, 7001)]

def attempt(kind, host, port):
    with socket.socket(type=socket.SOCK_STREAM if kind == "tcp" else socket.SOCK_DGRAM) as peer:
        peer.settimeout(5)
        try:
            peer.connect((host, int(port)))
            peer.send(b"hello")
            return "sent"
        except socket.gaierror:
            return "no such name"
        except OSError as error:
            return errno.errorcode.get(error.errno, "silence")

class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        answer = attempt(*self.rfile.read(int(self.headers["content-length"])).decode().split())
        self.send_response(200)
        self.end_headers()
        self.wfile.write(answer.encode())

http.server.HTTPServer(("", 8080), Handler).serve_forever()
"""


def with_checksum(source, destination, segment):
    covered = socket.inet_aton(source) + socket.inet_aton(destination) + struct.pack("!HH", 6, 20) + segment
    return segment[:16] + struct.pack("!H", -sum(struct.unpack("!16H", covered)) % 0xffff) + segment[18:]


@pytest.fixture
def routed(cluster):
    with RoutedNetwork.around(cluster) as network:
        yield network


@pytest.mark.no_stand_ins
def test_a_connection_outlives_its_primary_and_the_routers_next_hop(cluster, routed, tmp_path):
    vm = create_redis(cluster, "cache", tmp_path / "root", "--hosts", "h1,h2,h3", "--address", "auto",
                      "--listen", f"6379:from={routed.PEER}", settings=["--protected-mode", "no"])
    with routed.among_peers():
        counter = Counter(socket.create_connection((vm["network"]["address"], 6379), 30), "key")
    counter.await_progress()
    wait_for(lambda: cluster.metric("h4", 'keel_packet_bytes_total{direction="in"}') > 0, "h4's next count")
    for is_next_hop in (False, True, True):
        primary = cluster.wait_until_protected("cache")["primary"]
        if is_next_hop:
            routed.route_to(primary)
            counter.await_progress()
        cluster.dev("kill", primary)
        routed.route_to("h4")
        counter.await_progress()
        cluster.dev("restart", primary)
        cluster.wait_until_protected("cache")
        cluster.keel("vm", "move", "cache")
        counter.await_progress()
    counter.stop()


def test_a_peer_that_has_backed_off_is_answered_without_sending_again(cluster, routed, tmp_path):
    """Its repeats are lost on their way, so only the edge's replay can bring the request."""
    vm = create_redis(cluster, "cache", tmp_path / "root", "--hosts", "h1,h2,h3", "--address", "auto",
                      "--listen", f"6379:from={routed.PEER}", settings=["--protected-mode", "no"])
    with routed.among_peers():
        connection = socket.create_connection((vm["network"]["address"], 6379), 30)
    with connection:
        connection.sendall(b"INCR n\r\n")
        assert connection.recv(99) == b":1\r\n"
        cluster.keel("vm", "stop", "cache")
        connection.sendall(b"INCR n\r\n")
        cluster.keel("vm", "move", "cache")
        ip(f"route replace blackhole {routed.PREFIX}")
        cluster.keel("vm", "start", "cache")
        assert connection.recv(99) == b":2\r\n"


def test_a_guest_reaches_and_is_reached_by_nothing_but_what_it_was_given(cluster, routed, tmp_path):
    root = python_root(tmp_path / "root")
    write(root / "app", explorer=EXPLORER)
    peer, stranger, router = routed.PEER, routed.STRANGER, routed.ROUTER
    vm = cluster.keel("vm", "create", "guest", "--root", root, "--program", PYTHON, "--memory", 128,
                      "--http", 8080, "--address", "auto", "--listen", f"7000:from={peer}",
                      "--connect", f"{peer}:9000", "--connect", "10.0.0.0/8:9001",
                      "--", "-B", "/app/explorer.py")

    def attempt(*words):
        return cluster.send("guest", " ".join(map(str, words)), patience=10).partition("\r\n\r\n")[2]

    with ExitStack() as stack:
        with routed.among_peers():
            servers = {port: stack.enter_context(socket.create_server(("", port)))
                       for port in (9000, 9001, 9002)}
            # Every IPv4 packet that comes to the peers.
            wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
            stack.enter_context(wire)
        servers["hosts"] = stack.enter_context(socket.create_server(("", 9001)))

        assert attempt("tcp", peer, 9002) == "ECONNREFUSED"
        assert attempt("tcp", stranger, 9000) == "ECONNREFUSED"
        assert attempt("tcp", router, 9001) == "ECONNREFUSED"  # The prefix has it, but it is a host's.
        assert attempt("tcp", "127.0.0.1", 9001) == "ECONNREFUSED"  # Its own loopback.
        assert attempt("tcp", *cluster.servers["h1"]["address"].split(":")) == "ECONNREFUSED"
        assert attempt("tcp", "other.example", 9000) == "no such name"
        attempt("udp", peer, 9000)
        attempt("udp", peer, 53)
        for source, port in [(stranger, 7000), (peer, 7001), (peer, 8080)]:
            with routed.among_peers(), pytest.raises(TimeoutError):
                socket.create_connection((vm["network"]["address"], port), 0.5, (source, 0))
        wire.setblocking(False)
        with pytest.raises(BlockingIOError):
            wire.recv(99)

        for host, port in [(peer, 9000), (stranger, 9001)]:
            assert attempt("tcp", host, port) == "sent"
            connection, source = servers[port].accept()
            with connection:
                assert (source[0], connection.recv(99)) == (vm["network"]["address"], b"hello")
        assert wire.recv(99)
        with routed.among_peers():
            socket.create_connection((vm["network"]["address"], 7000), 30).close()
        for server in servers.values():
            server.setblocking(False)
            with pytest.raises(BlockingIOError):
                server.accept()


@pytest.mark.alone
def test_a_flood_at_one_vm_costs_another_no_connection_and_no_failover(cluster, routed, tmp_path):
    vms = [create_redis(cluster, name, tmp_path / name, "--hosts", "h1,h2,h3", "--address", "auto",
                        "--listen", "6379:from=10.9.0.0/24", settings=["--protected-mode", "no"])
           for name in ("flooded", "other")]
    flooded, other = (vm["network"]["address"] for vm in vms)
    with routed.among_peers():
        counters = [Counter(socket.create_connection((address, 6379), 30), "key")
                    for address in (flooded, other)]
        raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
    chance = random.Random(1)
    with raw:
        raw.bind((routed.STRANGER, 0))
        for _ in range(20):
            for _ in range(5000):
                flags = chance.choice([SYN, SYN, chance.randrange(256)])
                segment = struct.pack("!HHIIBBHHH", chance.randrange(65536), chance.choice([6379, 22]),
                                      chance.getrandbits(32), 0, 5 << 4, flags, 1000, 0, 0)
                raw.sendto(with_checksum(routed.STRANGER, flooded, segment), (flooded, 0))
                raw.sendto(chance.randbytes(chance.randrange(1, 80)), (flooded, 0))
            counters[1].await_progress()
    for counter in counters:
        counter.await_progress()
        counter.stop()
    assert [cluster.vm(vm["name"])["generation"] for vm in vms] == [vm["generation"] for vm in vms]


def test_doctor_and_the_metrics_tell_of_a_device_that_is_missing(cluster, routed):
    def finding():
        done = subprocess.run([BUILD / "bin/keel", "--json", "doctor", "--config",
                               cluster.directory / "servers/h4/keeld.toml"], capture_output=True)
        check = next(each for each in json.loads(done.stdout)["checks"] if each["check"] == "TUN device")
        return check["verdict"], check["found"]

    assert finding() == ("ok", "10.40.0.0/20 is routed to keel-h4")
    assert cluster.metric("h4", "keel_tun_device_failing") == 0
    routed.route_to("h1")
    assert finding() == ("failed", "10.40.0.0/20 is not routed to keel-h4")
    ip("link delete keel-h4")
    assert finding() == ("failed", "keel-h4 does not exist")
    wait_for(lambda: cluster.metric("h4", "keel_tun_device_failing"), "the metric")
