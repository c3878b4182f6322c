"""The ways to a guest's TCP: tunnels, and a routed network of the test's own. With Redis as a guest."""

import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path

from harness import network
from harness.cluster import BUILD, Cluster, CommandFailed, Json, wait_for

Address = tuple[str, int]

REDIS = "/usr/bin/redis-server"
# In a checkout, or else beside this folder in the package.
KEEL_TUN = next(path for path in (Path(__file__).parents[2] / "packaging/keel-tun",
                                  Path(__file__).parents[1] / "bin/keel-tun") if path.exists())


class Tunnel:
    """A running `keel connect`."""

    def __init__(self, process: "subprocess.Popen[str]", ready: Json) -> None:
        self.process = process
        self.ports: dict[int, Address] = {}  # Where each port of the guest is reached.
        for forward in ready["forwards"]:
            host, _, port = forward["listen"].rpartition(":")
            self.ports[forward["port"]] = (host, int(port))


@contextmanager
def tunnel(cluster: Cluster, vm: str, *ports: int, reverse: Sequence[str] = (),
           profile: Path | None = None, build: Path = BUILD) -> Iterator[Tunnel]:
    """Such as tunnel(cluster, "cache", 6379), or with reverse=["bank.example:443=127.0.0.1:8443"]."""
    command = ["setpriv", "--pdeathsig", "KILL", str(build / "bin/keel"), "--json", "--profile",
               str(profile or cluster.profile), "connect", vm, *(f"0:{port}" for port in ports),
               *(f"--reverse={each}" for each in reverse)]
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            ready = json.loads("".join(takewhile("}\n".__ne__, process.stdout)) + "}")
            if "error" in ready:
                raise CommandFailed(process.wait(), ready["message"])
            yield Tunnel(process, ready)
        finally:
            process.terminate()


def ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


class RoutedNetwork:
    """Peers in a namespace of their own, whose router is the cluster's. Each host has a TUN device."""

    PREFIX = "10.40.0.0/20"
    ROUTER = "10.9.0.1"  # An address of the hosts' machine.
    PEER = "10.9.0.7"
    STRANGER = "10.9.0.8"  # The peers' second address.

    @classmethod
    @contextmanager
    def around(cls, cluster: Cluster) -> Iterator["RoutedNetwork"]:
        """It restarts the hosts. The cluster must be in a private network."""
        assert network.permitted()
        with network.fresh_network():
            peers = open("/proc/thread-self/ns/net")
        with peers:
            routed = cls(cluster, peers.fileno())
            routed.set_up()
            yield routed

    def __init__(self, cluster: Cluster, namespace: int) -> None:
        self.cluster = cluster
        self.namespace = namespace

    def set_up(self) -> None:
        ip(f"link add to-peers type veth peer name to-hosts netns /proc/{os.getpid()}/fd/{self.namespace}")
        ip(f"address add {self.ROUTER}/24 dev to-peers")
        ip("link set to-peers up")
        with self.among_peers():
            for address in (self.PEER, self.STRANGER):
                ip(f"address add {address}/24 dev to-hosts")
            ip("link set to-hosts up")
            ip(f"route add {self.PREFIX} via {self.ROUTER} src {self.PEER}")
        for host in self.cluster.hosts:
            subprocess.run([KEEL_TUN, self.PREFIX, f"keel-{host}", "0"], check=True)
            # These hosts share one table of routes, which leads to only one of their devices.
            for device in ("all", f"keel-{host}"):
                Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
            with open(self.cluster.directory / "servers" / host / "keeld.toml", "a") as settings:
                settings.write(f'\n[network]\ntun_device = "keel-{host}"\n')
        self.cluster.add_settings("")
        self.cluster.keel("network", "set", prefix=self.PREFIX)

    def route_to(self, host: str) -> None:
        """Makes it the router's next hop. At first that is the last host."""
        ip(f"route replace {self.PREFIX} dev keel-{host}")

    @contextmanager
    def among_peers(self) -> Iterator[None]:
        """The sockets and processes that this thread makes meanwhile are the peers'."""
        with open("/proc/thread-self/ns/net") as before:
            network.check(network.libc.setns(self.namespace, network.CLONE_NEWNET))
            try:
                yield
            finally:
                network.check(network.libc.setns(before.fileno(), network.CLONE_NEWNET))


def redis_root(folder: Path) -> Path:
    """Debian's redis-server is a link to redis-check-rdb, whose package starts no service."""
    program = "/usr/bin/redis-check-rdb"
    listing = subprocess.run(["ldd", program], capture_output=True, text=True, check=True).stdout
    for path in {program, *re.findall(r"(/\S+) \(0x", listing)}:
        (folder / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, folder / path[1:])
    (folder / REDIS[1:]).symlink_to(program)
    return folder


def await_redis(cluster: Cluster, name: str) -> None:
    wait_for(lambda: b"Ready to accept" in cluster.call("GET", f"/v1/vms/{name}/console").body, "Redis")


def create_redis(cluster: Cluster, name: str, folder: Path, *options: object,
                 settings: Sequence[str] = ()) -> Json:
    """`options` are for `keel vm create`, and `settings` for Redis. It returns once Redis listens."""
    cluster.keel("vm", "create", name, "--root", redis_root(folder), "--program", REDIS, "--memory", 256,
                 "--up-after", 0, *options, "--", *settings)
    await_redis(cluster, name)
    return cluster.wait_until_protected(name)


class Counter:
    """Sends INCR on one connection, on a thread of its own, and checks that each counts exactly once."""

    def __init__(self, connection: socket.socket, key: str) -> None:
        self.count = 0
        self.longest_stall = 0.0
        self.failure: Exception | None = None
        self.connection = connection
        self.stopping = False
        self.thread = threading.Thread(target=self.run, args=[key], daemon=True)
        self.thread.start()

    def run(self, key: str) -> None:
        try:
            with self.connection, self.connection.makefile("rb") as replies:
                self.connection.settimeout(60)
                while not self.stopping:
                    began = time.monotonic()
                    self.connection.sendall(f"INCR {key}\r\n".encode())
                    reply = replies.readline()
                    assert reply == b":%d\r\n" % (self.count + 1), (reply, self.count)
                    self.longest_stall = max(self.longest_stall, time.monotonic() - began)
                    self.count += 1
        except (OSError, AssertionError) as error:
            self.failure = error

    def await_progress(self) -> None:
        """Until a request that was sent after this call has been answered."""
        wanted = self.count + 2
        wait_for(lambda: self.count >= wanted or self.failure, "Redis to answer", 90)
        assert not self.failure, self.failure

    def take_stall(self) -> float:
        """The longest wait since the last call, once all is going again."""
        self.await_progress()
        stall, self.longest_stall = self.longest_stall, 0
        return stall

    def stop(self) -> None:
        self.stopping = True
        self.thread.join()
        assert not self.failure, self.failure
