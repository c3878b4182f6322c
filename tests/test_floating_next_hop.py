"""A VM's address is routed to a next hop that keepalived floats among the hosts."""

import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import network, wait_for
from harness.connections import RoutedNetwork, create_redis, ip
from real_peers import RedisCrowd, daemon

pytestmark = pytest.mark.network_faults

NEXT_HOP = "10.9.0.254"
KEEPALIVED = f"""
vrrp_instance next_hop {{
    version 3
    interface lan
    virtual_router_id 9
    advert_int 0.3
    nopreempt
    virtual_ipaddress {{
        {NEXT_HOP}/24
    }}
}}
"""


@contextmanager
def inside(namespace):
    with open("/proc/thread-self/ns/net") as before:
        network.check(network.libc.setns(namespace, network.CLONE_NEWNET))
        try:
            yield
        finally:
            network.check(network.libc.setns(before.fileno(), network.CLONE_NEWNET))


class Machine(ExitStack):
    """A host's port on the peers' switch, with keepalived, in a namespace that leads only to its TUN device.

    The daemons of a local cluster share one namespace, so each machine has a table of routes there.
    """

    def __init__(self, routed, host, folder):
        super().__init__()
        self.folder = folder
        number = routed.cluster.hosts.index(host) + 1
        with network.fresh_network():
            self.namespace = self.enter_context(open("/proc/thread-self/ns/net")).fileno()
        there = f"netns /proc/{os.getpid()}/fd/{self.namespace}"
        with routed.among_peers():
            ip(f"link add to-{host} type veth peer name lan {there}")
            ip(f"link set to-{host} master switch up")
        ip(f"link add to-{host} type veth peer name inner {there}")
        ip(f"address add 10.8.{number}.1/30 dev to-{host}")
        ip(f"link set to-{host} up")
        Path(f"/proc/sys/net/ipv4/conf/to-{host}/rp_filter").write_text("0")
        ip(f"route add {routed.PREFIX} dev keel-{host} table {number}")
        ip(f"route add 10.9.0.0/24 via 10.8.{number}.2 table {number}")
        for device in (f"to-{host}", f"keel-{host}"):
            ip(f"rule add iif {device} table {number}")
        with inside(self.namespace):
            ip(f"address add 10.9.0.{10 + number}/24 dev lan")
            ip(f"address add 10.8.{number}.2/30 dev inner")
            ip("link set inner up")
            ip(f"route add {routed.PREFIX} via 10.8.{number}.1")
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.power_on()

    def power_on(self):
        run = Path(tempfile.mkdtemp(prefix="keepalived", dir=self.folder))
        (run / "conf").write_text(KEEPALIVED)
        with inside(self.namespace):
            ip("link set lan up")
            self.keepalived = self.enter_context(daemon(
                run / "log", "/usr/sbin/keepalived", "--vrrp", "--dont-fork", "--log-console", "--no-syslog",
                f"--use-file={run}/conf", f"--pid={run}/pid", f"--vrrp_pid={run}/vrrp.pid",
                start_new_session=True))

    def power_off(self):
        """The others hear no farewell."""
        with inside(self.namespace):
            ip("link set lan down")
            self.keepalived.kill()
            self.keepalived.wait()
            ip(f"address flush dev lan to {NEXT_HOP}/32")

    def signal(self, number):
        os.killpg(self.keepalived.pid, number)

    def set_link(self, state):
        with inside(self.namespace):
            ip(f"link set lan {state}")

    def is_next_hop(self):
        with inside(self.namespace):
            return NEXT_HOP in subprocess.check_output(["ip", "address", "show", "lan"], text=True)


def test_connections_outlive_a_host_that_is_both_next_hop_and_primary(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3)
    with RoutedNetwork.around(cluster) as routed, ExitStack() as stack:
        ip("link delete to-peers")
        with routed.among_peers():
            ip("link add switch up type bridge")
            ip(f"address add {routed.PEER}/24 dev switch")
            ip(f"route add {routed.PREFIX} via {NEXT_HOP}")
        machines = {host: stack.enter_context(Machine(routed, host, tmp_path)) for host in cluster.hosts}

        def next_hop():
            holders = [host for host, machine in machines.items() if machine.is_next_hop()]
            return len(holders) == 1 and holders[0]

        def is_both():
            host = wait_for(next_hop, "one next hop")
            if cluster.wait_until_protected("cache")["primary"] == host:
                return host
            cluster.keel("vm", "move", "cache", to=host)

        vm = create_redis(cluster, "cache", tmp_path / "root", "--address", "auto",
                          "--listen", f"6379:from={routed.PEER}", settings=["--protected-mode", "no"])
        wait_for(next_hop, "one next hop")
        with routed.among_peers():
            crowd = stack.enter_context(RedisCrowd((vm["network"]["address"], 6379), 1000))

        def victim():
            host = wait_for(is_both, "the primary to be the next hop", 60)
            crowd.await_progress()
            return host

        for _ in range(3):
            cluster.dev("kill", host := victim())
            machines[host].power_off()
            crowd.await_progress()
            assert wait_for(next_hop, "another next hop") != host
            machines[host].power_on()
            cluster.dev("restart", host)

        cluster.dev("pause", host := victim())
        machines[host].signal(signal.SIGSTOP)
        thaws = time.monotonic() + 10
        crowd.await_progress()
        time.sleep(max(0, thaws - time.monotonic()))
        machines[host].signal(signal.SIGCONT)
        cluster.dev("resume", host)

        cut = cluster.dev("partition", host := victim())
        machines[host].set_link("down")
        crowd.await_progress()
        machines[host].set_link("up")
        cluster.dev("heal", cut["fault"])
        crowd.await_progress()
        crowd.check_the_servers_record()
