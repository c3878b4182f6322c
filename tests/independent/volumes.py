"""Volumes that are missing, mixed up or partly spoilt, and the evidence that a clean stop leaves."""

import os
import signal
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness import wait_for
from independent.stage import PAST_THE_LEASE_S, REFUSED, Fault, Stage, digests_at_rest

MIB = 1 << 20


class Volumes(Stage):
    def faults(self) -> list[Fault]:
        return [self.one_volume_not_mounted, self.two_disks_swapped, self.keys_lost,
                self.stretch_of_data_zeroed, self.files_deleted_under_the_daemon, self.clean_stop_in_a_crash,
                self.old_disk_after_a_clean_stop, self.needless_force, self.two_volumes_not_mounted,
                self.no_volume_mounted]

    def data(self, host: str) -> Path:
        return self.home(host) / "data"

    def stop_cleanly(self, *hosts: str) -> None:
        for host in hosts:
            os.kill(self.cluster.server(host)["pid"], signal.SIGTERM)
        wait_for(lambda: all(self.cluster.server(host)["state"] == "exited" for host in hosts), "the stop")
        self.dev("kill", *hosts)

    def await_refusal(self, host: str, reason: str) -> None:
        wait_for(lambda: reason in self.cluster.server(host)["reason"], f"{host} to wait for its store")

    def boot_without_volumes(self, hosts: Sequence[str]) -> None:
        """After a site's power cut they start on empty mount points, until an operator notices."""
        self.dev("kill", *self.cluster.hosts)
        for host in hosts:
            self.data(host).rename(self.home(host) / "volume")
            self.data(host).mkdir()
        self.dev("heal")
        for host in hosts:
            self.await_refusal(host, "has no store")
        time.sleep(PAST_THE_LEASE_S)
        self.dev("kill", *hosts, only_daemon=True)
        for host in hosts:
            self.data(host).rmdir()
            (self.home(host) / "volume").rename(self.data(host))

    def one_volume_not_mounted(self) -> None:
        self.boot_without_volumes([self.primary])

    def two_volumes_not_mounted(self) -> None:
        self.boot_without_volumes([self.primary, self.backups[0]])

    def no_volume_mounted(self) -> None:
        self.boot_without_volumes(self.cluster.hosts)

    def two_disks_swapped(self) -> None:
        """Both hosts refuse them, so that nothing is lost once they are swapped back."""
        pair = [self.primary, self.backups[0]]

        def swap() -> None:
            self.dev("kill", *pair)
            self.data(pair[0]).rename(self.folder / "spare")
            self.data(pair[1]).rename(self.data(pair[0]))
            (self.folder / "spare").rename(self.data(pair[1]))
        swap()
        self.dev("heal")
        for host in pair:
            self.await_refusal(host, "holds the store of")
        swap()

    @contextmanager
    def spoiling_the_next_primary(self) -> Iterator[Path]:
        """The VM is stopped, so that no new write shows the damage up before the guest reads it."""
        host = self.backups[0]
        self.cluster.keel("vm", "stop", self.vm)
        digests_at_rest(self.cluster, self.vm)
        self.dev("kill", host, only_daemon=self.random.random() < 0.5)
        yield self.data(host)
        self.dev("heal")
        self.cluster.call("GET", "/readyz", via=[host])
        self.cluster.keel("vm", "move", self.vm, to=host, timeout=60)
        self.cluster.keel("vm", "start", self.vm)
        self.await_service()
        # Damage that nothing has read yet would make the next fault a second loss.
        self.dev("kill", host, wipe=True)

    def keys_lost(self) -> None:
        """As when a backup leaves secrets out."""
        with self.spoiling_the_next_primary() as data:
            for key in data.glob("key-*"):
                key.unlink()

    def stretch_of_data_zeroed(self) -> None:
        """A start checks only the ends of each segment, so this leaves those alone."""
        with self.spoiling_the_next_primary() as data:
            for path in sorted(data.glob("data*")):
                with path.open("r+b") as file:
                    for segment in range(0, path.stat().st_size, 4 * MIB):
                        if self.random.random() < 0.3:
                            file.seek(segment + self.random.randrange(MIB, 2 * MIB, 4096))
                            file.write(bytes(MIB // 4))

    def files_deleted_under_the_daemon(self) -> None:
        """On every host at once. They write them back, so a power cut afterwards loses nothing."""
        began = time.time_ns()
        for host in self.cluster.hosts:
            for file in self.data(host).iterdir():
                file.unlink()
        wait_for(lambda: {one["host"] for one in self.cluster.events(kind="host_ready")
                          if one["time_ns"] > began} == set(self.cluster.hosts), "the hosts to return")
        self.dev("kill", *self.cluster.hosts)

    def clean_stop_in_a_crash(self) -> None:
        """A reboot after a clean stop makes nothing suspect, so the VM does not wait for the dead host."""
        self.stop_cleanly(*self.backups)
        self.dev("kill", self.primary)
        self.dev("restart", *self.backups)
        with self.window("serving", [self.vm]):
            self.await_service([self.vm])

    def old_disk_after_a_clean_stop(self) -> None:
        """The stop's evidence is not that of this disk, and only the dead primary has the last commits."""
        old = self.backups[1]
        self.leave_a_backup_behind()
        snapshot = self.old_copy(old)
        holder = self.cluster.vm(self.vm, via=[self.primary])["primary"]
        self.stop_cleanly(old)
        self.dev("kill", self.primary)
        self.dev("kill", old, restore=snapshot)
        self.dev("restart", old)
        with self.window("silent", [self.vm] if holder == self.primary else []):
            time.sleep(PAST_THE_LEASE_S + 1)

    def needless_force(self) -> None:
        """The commands that destroy data, aimed at a VM that is well and then at one that can fail over."""
        commands = [["vm", "recover", self.vm, "--plan", "1-1-00000000"],
                    ["replica", "discard", self.vm, "--id", self.cluster.vm(self.vm)["id"]]]
        with self.window("serving"):
            for crash in (False, True):
                if crash:
                    self.dev("kill", self.primary)
                for command in commands:
                    self.expect(f"{command[:2]}", self.exit_code(*command, accept_loss=True), REFUSED)
            self.await_service()
