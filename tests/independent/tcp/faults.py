"""Moves and failures, each of which ends once every client has been answered again."""

import random
import time
from collections.abc import Callable

from harness import Cluster, wait_for
from harness.connections import RoutedNetwork
from independent.payments.faults import PATIENCE_S, insist
from independent.tcp.peers import Client
from independent.tcp.record import VMS

# The router goes on sending to a failed host for this long, so a packet that left it early would arrive.
ROUTER_NOTICES_S = 0.3


class Faults:
    def __init__(self, cluster: Cluster, routed: RoutedNetwork, clients: list[Client], seed: int) -> None:
        self.cluster, self.routed, self.clients = cluster, routed, clients
        self.dev = cluster.dev
        self.random = random.Random(seed)
        self.vm = self.primary = self.other = ""
        self.inflicted: list[str] = []

    def run(self, seconds: float) -> None:
        """The first few once for each VM, and then all in any order until the time is up."""
        first = [self.move, self.crash, self.freeze, self.cut]
        more = [self.wipe, self.lossy_link, self.broken_move, self.power_cut]
        self.await_calm()
        end = time.time() + seconds
        for fault in first:
            for vm in VMS:
                self.inflict(fault, vm)
        while time.time() < end:
            self.inflict(self.random.choice(first + more), self.random.choice(VMS))

    def inflict(self, fault: Callable[[], None], vm: str) -> None:
        self.vm = vm
        self.primary = self.cluster.wait_until_protected(vm, timeout=PATIENCE_S)["primary"]
        self.other = self.random.choice([host for host in self.cluster.hosts if host != self.primary])
        print(f"{time.time():.3f} {fault.__name__} ({vm} on {self.primary})", flush=True)
        self.routed.route_to(self.primary)
        self.await_answers()
        self.inflicted.append(fault.__name__)
        fault()
        self.dev("heal")
        self.await_calm()
        waits = {each: max(one.take_wait() for one in self.clients if one.vm == each) for each in VMS}
        print("  longest waits:", ", ".join(f"{each} {wait:.2f} s" for each, wait in waits.items()))

    def await_answers(self) -> None:
        now = time.time()
        wait_for(lambda: all(client.served > now for client in self.clients), "answers", PATIENCE_S)

    def await_calm(self) -> None:
        for host in self.cluster.hosts:
            self.cluster.call("GET", "/readyz", via=[host], timeout=PATIENCE_S)
        for vm in VMS:
            self.cluster.wait_until_protected(vm, timeout=PATIENCE_S)
        self.await_answers()

    def ride_out(self, *command: object, **options: object) -> None:
        self.dev(*command, **options)
        time.sleep(ROUTER_NOTICES_S)
        self.routed.route_to(self.other)
        self.await_answers()

    def move(self) -> None:
        insist(self.cluster, "vm", "move", self.vm, "--to", self.other, "--timeout", 30)

    def crash(self) -> None:
        self.ride_out("kill", self.primary)

    def wipe(self) -> None:
        self.ride_out("kill", self.primary, wipe=True)

    def freeze(self) -> None:
        self.ride_out("pause", self.primary, only_daemon=self.random.random() < 0.5)

    def cut(self) -> None:
        """The old primary still reaches the bank and the clients."""
        others = [host for host in self.cluster.hosts if host != self.primary]
        self.ride_out("partition", self.primary, from_=others)

    def lossy_link(self) -> None:
        self.ride_out("slow-net", self.primary, delay_ms=20, jitter_ms=20, loss=0.2)

    def broken_move(self) -> None:
        insist(self.cluster, "vm", "move", self.vm, "--to", self.other, "--no-wait")
        time.sleep(self.random.uniform(0, 0.2))
        self.ride_out(self.random.choice(["kill", "pause"]), self.primary)

    def power_cut(self) -> None:
        self.dev("reboot", *self.cluster.hosts)
