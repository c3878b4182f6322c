"""Crashes, pauses, partitions and slow parts, and the operations that must go on beside them."""

import os
import shutil
import signal
import time

from harness.cluster import run
from independent.pulses import family
from independent.stage import PAST_THE_LEASE_S, Fault, Stage


class Failures(Stage):
    def faults(self) -> list[Fault]:
        return [self.crash, self.rack_crash, self.short_pause, self.long_pause, self.daemon_pause,
                self.partition, self.one_way_partition, self.partial_partition, self.wipe, self.rollback,
                self.slow_link, self.stalled_disk, self.frozen_majority, self.stalled_majority,
                self.lease_store_loss, self.bank_restart, self.move, self.broken_move, self.drain,
                self.runner_kill, self.stop_and_start, self.everything_killed,
                self.crash_with_a_backup_behind, self.crash_and_wipe, self.crash_and_rollback,
                self.crash_in_a_crowd, self.export_and_import, self.lease_store_restore, self.forced_recovery]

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

    def rollback(self) -> None:
        self.ride_out("kill", self.primary, restore=self.old_copy(self.primary))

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
        self.etcdctl("snapshot", "save", snapshot)
        self.cluster.keel("vm", "move", self.vm, to=self.random.choice(self.others()), timeout=60)
        self.dev("kill", *self.cluster.hosts, *self.cluster.lease_members)
        for member in self.cluster.lease_members:
            run(home / "servers" / member / "restore", snapshot, label)
            shutil.rmtree(home / "servers" / member / f"data.before-{label}")
        with self.window("pinned"):
            self.revive(*self.cluster.lease_members, *self.cluster.hosts)
            time.sleep(PAST_THE_LEASE_S)
        self.rebuild()

    def forced_recovery(self) -> None:
        """The survivor is every VM's primary, so the runbook says that nothing is lost."""
        self.gather()
        self.await_three_replicas()  # The host that a stand-in has replaced would be a second survivor.
        members = {vm: self.members(vm) for vm in self.clients.vms}
        lost = sorted(members[self.vm] - {self.primary})
        self.dev("kill", *lost, wipe=True)
        time.sleep(PAST_THE_LEASE_S)
        self.dev("restart", self.primary)  # One that ran on would refill the empty disks unasked.
        self.dev("heal")
        time.sleep(PAST_THE_LEASE_S + 0.4)
        for vm in self.clients.vms:
            if members[vm] == members[self.vm]:
                self.cluster.recover(vm)

    def storm(self) -> None:
        """Overlapping faults, during which only the promises of safety apply."""
        in_force: list[int] = []
        for _ in range(12):
            host, other = self.random.sample(self.cluster.hosts, 2)
            anything = self.random.choice(list(self.cluster.servers))
            command = self.random.choice([
                ("kill", host), ("kill", anything), ("kill", host, "--only-daemon"), ("kill", host, other),
                ("pause", anything), ("pause", host, "--only-daemon"),
                ("partition", host, "--from", "lease-store"),
                ("partition", host), ("partition", host, "--from", other, "--one-way"),
                ("partition", host, "--from", "bank"), ("slow-disk", host, "--mib-per-s", 0),
                ("slow-net", host, "--delay-ms", 100, "--jitter-ms", 200)])
            in_force.append(self.dev(*command)["fault"])
            time.sleep(self.random.choice([0.05, 0.3, 1.0, 1.1, 1.3]))
            while len(in_force) > self.random.choice([0, 1, 1, 2, 3]):
                self.dev("heal", in_force.pop(self.random.randrange(len(in_force))))
        self.dev("heal")
        self.await_service()
