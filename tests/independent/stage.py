"""What all faults share. Each starts from a fully protected cluster, and notes what the promises oblige."""

import json
import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, CommandFailed, wait_for
from harness.cluster import Json, run
from independent.clients import Clients
from independent.model import PAGE, PAGES
from independent.record import Claim, Export, Record, Rule, Window

PAST_THE_LEASE_S = 1.6
REFUSED, NO_QUORUM = 3, 4  # Exit codes of `keel`.

Fault = Callable[[], None]


def digests_at_rest(cluster: Cluster, name: str) -> list[Json]:
    """Of each replica of a stopped VM, once all have applied its last checkpoint."""
    stopped = cluster.wait_for_vm(name, lambda vm: all(
        replica["applied"] == vm["checkpoint"] for replica in vm["replicas"] if replica["member"]))
    return [cluster.get(f"/v1/hosts/{replica['host']}/replicas/{name}")["digests"]
            for replica in stopped["replicas"] if replica["member"]]


class Stage:
    def __init__(self, cluster: Cluster, clients: Clients, record: Record, seed: int, folder: Path) -> None:
        self.folder = folder
        self.cluster = cluster
        self.dev = cluster.dev
        self.clients = clients
        self.record = record
        self.random = random.Random(seed)
        self.name = self.vm = self.primary = ""
        self.backups: list[str] = []

    def faults(self) -> list[Fault]:
        raise NotImplementedError

    def inflict(self, fault: Fault) -> None:
        self.vm = self.random.choice(self.clients.vms)
        vm = self.cluster.vm(self.vm)
        self.primary = vm["primary"]
        self.backups = sorted(self.members(self.vm) - {self.primary})
        self.random.shuffle(self.backups)
        self.name = f"{fault.__name__} ({self.vm} on {self.primary})"
        print(f"{time.time():.3f} {self.name}", flush=True)
        self.slow_the_bank()
        fault()
        with self.window("serving"):
            self.dev("heal")
            self.await_service()
            self.await_protection()
        self.offer_stale_writes()

    @contextmanager
    def window(self, rule: Rule, vms: Sequence[str] | None = None) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            bound = self.clients.vms if vms is None else vms
            self.record.windows.append(Window(rule, self.name, start, time.time(), tuple(bound)))

    def await_service(self, vms: Sequence[str] | None = None) -> None:
        now = time.time()
        awaited = self.clients.vms if vms is None else vms
        wait_for(lambda: all(self.clients.served[vm] > now for vm in awaited), f"answers after {self.name}")

    def await_exit(self, server: str) -> None:
        wait_for(lambda: str(self.cluster.server(server)["state"]) == "yielded", f"{server} to yield")

    def stalled_since(self, time_ns: int) -> bool:
        """Whether each failover came as a busy machine held the primary's daemon up."""
        stalls = self.cluster.events(kind="host_stalled", host=self.primary)
        claims = [one for one in self.cluster.events(kind="claimed", vm=self.vm)
                  if int(one["time_ns"]) > time_ns]
        spans = [(int(one["time_ns"]) - int(one["detail"].split()[1]) * 10**6, int(one["time_ns"]))
                 for one in stalls]
        # A claim follows within a second of the silence that caused it.
        return bool(claims) and all(
            claim["detail"] == "failover"
            and any(began < int(claim["time_ns"]) < ended + 10**9 for began, ended in spans)
            for claim in claims)

    def await_three_replicas(self) -> None:
        for vm in self.clients.vms:
            self.cluster.wait_for_vm(vm, lambda now: now["protected"] and len(now["replicas"]) == 3)

    def await_protection(self) -> None:
        for host in self.cluster.hosts:
            self.cluster.call("GET", "/readyz", via=[host])
        for vm in self.clients.vms:
            self.cluster.wait_until_protected(vm)

    def slow_the_bank(self) -> None:
        """So that a fault finds swaps decided but not yet answered. A restart of the bank undoes it."""
        self.cluster.bank("behave", reply_ms=[20, 100], lose_reply=0.01)
        self.await_service()

    def offer_stale_writes(self) -> None:
        members = self.members(self.vm)
        for host in [self.primary, *self.backups]:
            target = f"/v1/hosts/{host}/replicas/{self.vm}/stale-write"
            response = self.cluster.call("POST", target, via=[host])
            if response.status == 200:  # Otherwise the replica has moved, or has had only one generation.
                offer = {"vm": self.vm, "member": host in members}
                self.record.stale_writes.append(offer | json.loads(response.body))

    def ride_out(self, *command: object, **options: object) -> None:
        """A fault that leaves both majorities, so every VM must go on before it is healed."""
        with self.window("serving"):
            self.dev(*command, **options)
            time.sleep(PAST_THE_LEASE_S)
            self.await_service()

    def home(self, server: str) -> Path:
        return self.cluster.directory / "servers" / server

    def others(self) -> list[str]:
        return [host for host in self.cluster.hosts if host != self.primary]

    def revive(self, *servers: str) -> None:
        """Returns once they serve, which is when their majority counts as reachable."""
        self.dev("restart", *servers)
        self.cluster.lease_leader()

    def members(self, vm: str) -> set[str]:
        return {one["host"] for one in self.cluster.vm(vm)["replicas"] if one["member"]}

    def old_copy(self, target: str) -> int:
        """It lacks at least one answered request of each VM, and may be seconds old."""
        snapshot: int = self.dev("snapshot", target)["snapshot"]
        self.await_service()
        time.sleep(self.random.choice([0, 0, 0.3, 2.5]))
        return snapshot

    def expect(self, what: str, got: object, *allowed: object) -> None:
        self.record.claims.append(Claim(f"{self.name}: {what}", got, allowed))

    def exit_code(self, *arguments: object, **options: object) -> int:
        try:
            self.cluster.keel(*arguments, **options)
        except CommandFailed as error:
            print(f"  keel {arguments}: exit {error.code}: {error.message}", flush=True)
            return error.code
        return 0

    def etcdctl(self, *arguments: object) -> str:
        home = self.cluster.directory
        leader = self.cluster.servers[self.cluster.lease_leader()]["address"]
        return run(Path("etcdctl"), "--endpoints", leader, "--cacert", home / "ca.pem",
                   "--cert", home / "certificate.pem", "--key", home / "key.pem", *arguments)

    def rebuild(self, **options: object) -> None:
        """The runbook's loop. Guests stand still for it, and must be back within 3 s of its end."""
        wait_for(lambda: self.exit_code("lease-store", "rebuild", **options) == 0, "the rebuild")

    @contextmanager
    def clone(self, host: str, **options: object) -> Iterator[str]:
        """Clients ask it as they ask any host."""
        clone = self.cluster.clone(host, **options)
        del self.cluster.servers[clone["name"]]  # It ends with its fault.
        with self.clients.also_asking(clone["name"], clone["address"]):
            yield clone["name"]

    def leave_a_backup_behind(self) -> None:
        self.dev("partition", self.primary, from_=self.backups[0])
        time.sleep(0.3)
        self.await_service()

    def gather(self) -> None:
        for vm in self.clients.vms:
            if self.cluster.vm(vm)["primary"] != self.primary:
                self.cluster.keel("vm", "move", vm, to=self.primary, timeout=60)
        self.await_protection()

    def export(self, name: str, began: float, host: str | None = None) -> Path:
        folder = self.folder / "exports" / name
        folder.parent.mkdir(exist_ok=True)
        self.cluster.keel("vm", "export", name, folder, host=host)
        pages = (folder / "memory.img").read_bytes()[self.record.pages_address:][:PAGES * PAGE]
        self.record.exports.append(Export(self.vm, began, pages, (folder / "disk.img").read_bytes()))
        return folder
