"""The faults. Each starts from a fully protected cluster, and notes what the promises oblige meanwhile."""

import json
import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

from harness import Cluster, wait_for
from harness.cluster import run
from independent.clients import Clients
from independent.model import PAGE, PAGES
from independent.pulses import family
from independent.record import Export, Record, Window

PAST_THE_LEASE_S = 1.6


class Faults:
    def __init__(self, cluster: Cluster, clients: Clients, record: Record, seed: int, folder: Path) -> None:
        self.folder = folder
        self.cluster = cluster
        self.dev = cluster.dev
        self.clients = clients
        self.record = record
        self.random = random.Random(seed)
        self.name = self.vm = self.primary = ""
        self.backups: list[str] = []

    def single(self) -> list[Callable[[], None]]:
        return [self.crash, self.rack_crash, self.short_pause, self.long_pause, self.daemon_pause,
                self.partition, self.one_way_partition, self.partial_partition, self.wipe, self.rollback,
                self.slow_link, self.stalled_disk, self.frozen_majority, self.stalled_majority,
                self.lease_store_loss, self.bank_restart, self.move, self.broken_move, self.drain,
                self.runner_kill, self.stop_and_start, self.everything_killed,
                self.crash_with_a_backup_behind, self.crash_and_wipe, self.crash_and_rollback,
                self.crash_in_a_crowd, self.export_and_import, self.lease_store_restore, self.forced_recovery]

    def inflict(self, fault: Callable[[], None]) -> None:
        self.vm = self.random.choice(self.clients.vms)
        vm = self.cluster.vm(self.vm)
        self.primary = vm["primary"]
        self.backups = sorted({one["host"] for one in vm["replicas"] if one["member"]} - {self.primary})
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
    def window(self, rule: Literal["serving", "silent", "pinned"]) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            self.record.windows.append(Window(rule, self.name, start, time.time()))

    def await_service(self) -> None:
        now = time.time()
        wait_for(lambda: min(self.clients.served.values()) > now, f"answers after {self.name}")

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
        for host in [self.primary, *self.backups]:
            target = f"/v1/hosts/{host}/replicas/{self.vm}/stale-write"
            response = self.cluster.call("POST", target, via=[host])
            if response.status == 200:  # Otherwise the replica has moved, or has had only one generation.
                self.record.stale_writes.append({"host": host, "vm": self.vm} | json.loads(response.body))

    def ride_out(self, *command: object, **options: object) -> None:
        """A fault that leaves both majorities, so every VM must go on before it is healed."""
        with self.window("serving"):
            self.dev(*command, **options)
            time.sleep(PAST_THE_LEASE_S)
            self.await_service()

    def others(self) -> list[str]:
        return [host for host in self.cluster.hosts if host != self.primary]

    def revive(self, *servers: str) -> None:
        """Returns once they serve, which is when their majority counts as reachable."""
        self.dev("restart", *servers)
        self.cluster.lease_leader()

    def crash(self) -> None:
        self.ride_out("kill", self.primary)

    def rack_crash(self) -> None:
        self.ride_out("kill", self.cluster.servers[self.cluster.lease_leader()]["rack"])

    def short_pause(self) -> None:
        with self.window("serving"):
            self.dev("pause", self.primary)
            time.sleep(self.random.uniform(0.8, 1.2))

    def long_pause(self) -> None:
        self.ride_out("pause", self.primary)

    def daemon_pause(self) -> None:
        self.ride_out("pause", self.primary, only_daemon=True)

    def partition(self) -> None:
        self.ride_out("partition", self.primary)

    def one_way_partition(self) -> None:
        mute, deaf = self.random.sample([[self.primary], self.others()], 2)
        self.ride_out("partition", *mute, from_=deaf, one_way=True)

    def partial_partition(self) -> None:
        self.ride_out("partition", self.primary, from_=self.backups[0])

    def wipe(self) -> None:
        self.ride_out("kill", self.primary, wipe=True)

    def old_copy(self, host: str) -> int:
        snapshot: int = self.dev("snapshot", host)["snapshot"]
        self.await_service()
        time.sleep(2.5)  # A fresher copy is the known limit of docs/promises.md.
        self.await_protection()
        return snapshot

    def rollback(self) -> None:
        self.ride_out("kill", self.primary, restore=self.old_copy(self.primary))

    def leave_a_backup_behind(self) -> None:
        self.dev("partition", self.primary, from_=self.backups[0])
        time.sleep(0.3)
        self.await_service()

    def crash_with_a_backup_behind(self) -> None:
        self.leave_a_backup_behind()
        self.ride_out("kill", self.primary)

    def crash_and_wipe(self) -> None:
        self.crash_and_spoil_the_current_backup(wipe=True)

    def crash_and_rollback(self) -> None:
        self.crash_and_spoil_the_current_backup(restore=self.old_copy(self.backups[1]))

    def crash_and_spoil_the_current_backup(self, **how: object) -> None:
        """Only the dead primary has the last commits, so the VM must wait for it."""
        self.leave_a_backup_behind()
        self.dev("kill", self.primary)
        self.dev("kill", self.backups[1], **how)
        self.dev("restart", self.backups[1])
        time.sleep(PAST_THE_LEASE_S + 0.4)
        self.dev("heal")
        self.await_service()

    def slow_link(self) -> None:
        self.ride_out("slow-net", self.primary, delay_ms=20, jitter_ms=20, loss=0.02, mbit_s=50)

    def stalled_disk(self) -> None:
        self.ride_out("slow-disk", self.primary, mib_per_s=0)

    def frozen_majority(self) -> None:
        self.dev("pause", *self.others())
        with self.window("silent"):
            time.sleep(PAST_THE_LEASE_S)

    def stalled_majority(self) -> None:
        self.dev("slow-disk", *self.others(), mib_per_s=0)
        with self.window("silent"):
            time.sleep(PAST_THE_LEASE_S)

    def lease_store_loss(self) -> None:
        lost = self.random.sample(self.cluster.lease_members, 2)
        self.ride_out("kill", *lost)
        with self.window("pinned"):
            self.dev("kill", self.primary)
            time.sleep(PAST_THE_LEASE_S + 0.4)
        self.revive(*lost)
        with self.window("serving"):
            self.await_service()

    def bank_restart(self) -> None:
        self.dev("restart", "bank")

    def move(self) -> None:
        with self.window("serving"):
            for host in self.others():
                self.cluster.keel("vm", "move", self.vm, to=host, timeout=60)

    def broken_move(self) -> None:
        heir = self.random.choice(self.others())
        self.cluster.keel("vm", "move", self.vm, to=heir, no_wait=True)
        self.ride_out(self.random.choice(["kill", "pause"]), self.random.choice([self.primary, heir]))

    def drain(self) -> None:
        with self.window("serving"):
            self.cluster.keel("host", "drain", self.primary, replicas=self.random.random() < 0.5, timeout=60)
            self.cluster.keel("host", "uncordon", self.primary)

    def runner_kill(self) -> None:
        with self.window("serving"):
            for runner in family(self.cluster.server(self.primary)["pid"], "keel-runner"):
                os.kill(runner, signal.SIGKILL)
            self.await_service()

    def stop_and_start(self) -> None:
        self.cluster.keel("vm", "stop", self.vm)
        time.sleep(0.3)
        self.cluster.keel("vm", "start", self.vm)

    def everything_killed(self) -> None:
        self.revive(*self.cluster.servers)

    def gather(self) -> None:
        for vm in self.clients.vms:
            if self.cluster.vm(vm)["primary"] != self.primary:
                self.cluster.keel("vm", "move", vm, to=self.primary, timeout=60)
        self.await_protection()

    def crash_in_a_crowd(self) -> None:
        """Busy VMs on one host send their checkpoints in convoys, and later to one backup than the other."""
        self.gather()
        self.cluster.bank("behave", reply_ms=[0, 2], lose_reply=0.01)
        with self.clients.rushing():
            time.sleep(0.5)
            self.stalled_majority()
            self.dev("heal")
            self.await_protection()
            time.sleep(self.random.uniform(0.2, 0.5))
            self.ride_out("kill", self.primary, wipe=self.random.random() < 0.5)

    def export(self, name: str, began: float, host: str | None = None) -> Path:
        folder = self.folder / "exports" / name
        folder.parent.mkdir(exist_ok=True)
        self.cluster.keel("vm", "export", name, folder, host=host)
        pages = (folder / "memory.img").read_bytes()[self.record.pages_address:][:PAGES * PAGE]
        self.record.exports.append(Export(self.vm, began, pages, (folder / "disk.img").read_bytes()))
        return folder

    def export_and_import(self) -> None:
        """The copy is never started, and is judged by its own export."""
        began = time.time()
        with self.window("serving"):
            folder = self.export(self.vm, began, self.random.choice([self.primary, *self.backups]))
            self.await_service()
            time.sleep(0.3)
            (folder / "audit").write_text(self.cluster.bank("audit"))
            self.cluster.keel("vm", "import", "copy", folder, outcomes=folder / "audit", send_undecided=True)
        self.ride_out("kill", self.cluster.vm("copy")["primary"], wipe=True)
        self.export("copy", began)
        self.dev("heal")
        self.cluster.keel("vm", "delete", "copy")
        shutil.rmtree(folder.parent)

    def lease_store_restore(self) -> None:
        """As in the runbook, from a snapshot that has missed a move."""
        label = str(time.time_ns())
        home, snapshot = self.cluster.directory, self.folder / f"lease-{label}.db"
        run(Path("etcdctl"), "--endpoints", self.cluster.servers[self.cluster.lease_leader()]["address"],
            "--cacert", home / "ca.pem", "--cert", home / "certificate.pem", "--key", home / "key.pem",
            "snapshot", "save", snapshot)
        self.cluster.keel("vm", "move", self.vm, to=self.random.choice(self.others()), timeout=60)
        self.dev("kill", *self.cluster.hosts, *self.cluster.lease_members)
        for member in self.cluster.lease_members:
            run(home / "servers" / member / "restore", snapshot, label)
            shutil.rmtree(home / "servers" / member / f"data.before-{label}")
        with self.window("pinned"):
            self.revive(*self.cluster.lease_members, *self.cluster.hosts)
            time.sleep(PAST_THE_LEASE_S)
        wait_for(lambda: self.cluster.call("POST", "/v1/lease-store/rebuild").status == 200, "the rebuild")

    def forced_recovery(self) -> None:
        """The survivor is every VM's primary, so the runbook says that nothing is lost."""
        self.gather()
        members = {vm: {one["host"] for one in self.cluster.vm(vm)["replicas"] if one["member"]}
                   for vm in self.clients.vms}
        lost = sorted(members[self.vm] - {self.primary})
        self.dev("kill", *lost, wipe=True)
        time.sleep(PAST_THE_LEASE_S)
        self.dev("restart", self.primary)  # One that ran on would refill the empty disks unasked.
        self.dev("heal")
        time.sleep(PAST_THE_LEASE_S + 0.4)
        for vm in self.clients.vms:
            if members[vm] == members[self.vm]:
                self.cluster.keel("vm", "recover", vm, accept_loss=True)

    def storm(self) -> None:
        """Overlapping faults, during which only the promises of safety apply."""
        in_force: list[int] = []
        for _ in range(12):
            host, other = self.random.sample(self.cluster.hosts, 2)
            anything = self.random.choice(list(self.cluster.servers))
            command = self.random.choice([
                ("kill", host), ("kill", anything), ("pause", anything), ("pause", host, "--only-daemon"),
                ("partition", host), ("partition", host, "--from", other, "--one-way"),
                ("partition", host, "--from", "bank"), ("slow-disk", host, "--mib-per-s", 0),
                ("slow-net", host, "--delay-ms", 100, "--jitter-ms", 200)])
            in_force.append(self.dev(*command)["fault"])
            time.sleep(self.random.choice([0.05, 0.3, 1.0, 1.1, 1.3]))
            while len(in_force) > self.random.choice([0, 1, 1, 2, 3]):
                self.dev("heal", in_force.pop(self.random.randrange(len(in_force))))
        self.dev("heal")
        self.await_service()
