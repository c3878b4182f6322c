"""Known issues with the hosts' TUN devices."""

import json
import socket
import struct
import time

import pytest

from harness import wait_for
from harness.cluster import run
from harness.connections import RoutedNetwork, create_redis, ip
from open_bugs import open_bug
from test_files import PYTHON, python_root, write
from test_routed_connections import EXPLORER, SYN, with_checksum

pytestmark = pytest.mark.network_faults
FLOATING = "10.9.0.99"
HOSTS_LOOK_EVERY_S = 10


@pytest.fixture
def c(start_cluster):
    return start_cluster(lease_members=1)


@pytest.fixture
def routed(c):
    with RoutedNetwork.around(c) as network:
        yield network


def dial_from_h1(c, routed, folder, after_s):
    """Gives what a guest meets at the floating address, once h1 has been back for that long.

    These hosts share their interfaces. So h1 was away while the others had the address, which now goes where
    h1 can reach it but does not own it, as it would be on another machine.
    """
    ip(f"address delete {FLOATING}/32 dev to-peers")
    with routed.among_peers():
        ip(f"address add {FLOATING}/24 dev to-hosts")
        hosts_port = socket.create_server((FLOATING, 9001))
    with hosts_port:
        c.dev("restart", "h1")
        wait_for(lambda: c.get("/v1/status")["hosts"]["up"] == len(c.hosts), "h1 to be back")
        due = time.monotonic() + after_s
        root = python_root(folder / "root")
        write(root / "app", explorer=EXPLORER)
        c.keel("vm", "create", "guest", "--root", root, "--program", PYTHON, "--memory", 128, "--http", 8080,
               "--hosts", "h1,h2,h3", "--address", "auto", "--connect", "10.9.0.0/24:9001",
               "--", "-B", "/app/explorer.py")
        time.sleep(max(0, due - time.monotonic()))
        return c.send("guest", f"tcp {FLOATING} 9001", patience=10).partition("\r\n\r\n")[2]


@open_bug("an address that comes to a running host is known only to that host", race=True)
def test_no_rule_opens_a_floating_address_of_another_host(c, routed, tmp_path):
    c.dev("kill", "h1")
    ip(f"address add {FLOATING}/32 dev to-peers")
    time.sleep(HOSTS_LOOK_EVERY_S + 1)
    assert dial_from_h1(c, routed, tmp_path, after_s=HOSTS_LOOK_EVERY_S + 1) == "ECONNREFUSED"


@open_bug("a new address in a known host's record counts only from the others' next look", race=True)
def test_no_rule_opens_an_address_that_another_host_has_just_recorded(c, routed, tmp_path):
    c.dev("kill", "h1")
    ip(f"address add {FLOATING}/32 dev to-peers")
    c.dev("restart", "h4")
    wait_for(lambda: c.call("GET", "/readyz", via=["h4"]).status == 200, "h4 to be ready")
    assert dial_from_h1(c, routed, tmp_path, after_s=0) == "ECONNREFUSED"


@open_bug("all VMs share one queue at a TUN device, which a flood for one of them fills", race=True)
def test_a_flood_at_one_vm_costs_another_no_packet(c, routed, tmp_path):
    """The next hop stands still for the burst, so that few packets outrun it as a real flood does."""
    flooded, other = (
        create_redis(c, name, tmp_path / name, "--hosts", "h1,h2,h3", "--address", "auto",
                     "--listen", "6379:from=10.9.0.0/24")["network"]["address"]
        for name in ("flooded", "other"))
    [device] = json.loads(run("ip", "-json", "link", "show", "keel-h4"))
    with routed.among_peers():
        raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)

    def dial(address, port):
        """With one SYN, which nothing repeats."""
        segment = struct.pack("!HHIIBBHHH", port, 6379, 1, 0, 5 << 4, SYN, 1000, 0, 0)
        raw.sendto(with_checksum(routed.PEER, address, segment), (address, 0))

    def await_answer(port):
        while struct.unpack_from("!H", raw.recv(99), 22) != (port,):
            pass

    with raw:
        raw.bind((routed.PEER, 0))
        raw.settimeout(10)
        dial(other, 1001)
        await_answer(1001)
        c.dev("pause", "h4", only_daemon=True)
        try:
            for _ in range(2 * device["txqlen"]):
                raw.sendto(bytes(20), (flooded, 0))
            dial(other, 1002)
        finally:
            c.dev("resume", "h4")
        await_answer(1002)
