"""Gateways that die on crowds of large responses, and cuts between the VMs, amid the stage's failures."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness import wait_for
from independent import record
from independent.cycles.record import PATIENCE_S, VMS, Spell
from independent.cycles.senders import Senders
from independent.faults import Failures
from independent.payments.faults import insist
from independent.stage import PAST_THE_LEASE_S, Fault

CROWD = 20  # For each of two VMs. Their responses are more than any of Keel's limits of 4 to 16 MiB.


class Blows(Failures):
    def __init__(self, senders: Senders, seed: int, folder: Path) -> None:
        super().__init__(senders.cluster, senders, record.Record(0), seed, folder)  # No time is judged.
        self.senders = senders

    def faults(self) -> list[Fault]:
        return [self.dead_gateway, self.frozen_gateway, self.dead_gateway_and_primary, self.cut_between_vms,
                self.crash, self.short_pause, self.long_pause, self.daemon_pause, self.partition,
                self.one_way_partition, self.wipe, self.move, self.broken_move, self.runner_kill,
                self.stop_and_start, self.crash_with_a_backup_behind]

    def run(self, seconds: float, only: list[str]) -> None:
        """The first few once, and then all in any order until the time is up."""
        later = [fault for fault in self.faults() if fault.__name__ in only] or self.faults()
        self.await_service()
        end = time.time() + seconds
        first = [self.cut_between_vms, self.dead_gateway, self.move, self.dead_gateway_and_primary,
                 self.long_pause]
        for fault, vm in zip(first, VMS * 2):
            self.strike(fault, vm)
        while time.time() < end:
            self.strike(self.random.choice(later), self.random.choice(VMS))

    def primary_of(self, vm: str) -> str:
        return str(self.cluster.wait_until_protected(vm, timeout=PATIENCE_S)["primary"])

    def strike(self, fault: Fault, vm: str) -> None:
        self.vm, self.primary, self.partner = vm, self.primary_of(vm), VMS[VMS.index(vm) - 1]
        self.backups = sorted(self.members(vm) - {self.primary})
        self.name = f"{fault.__name__} ({vm} on {self.primary})"
        print(f"{time.time():.3f} {self.name}", flush=True)
        fault()
        self.dev("heal")
        self.await_service()
        self.await_protection()

    def await_service(self, vms: Sequence[str] | None = None) -> None:
        now = time.time()
        try:
            wait_for(lambda: self.senders.all_served_since(now), f"round trips after {self.name}", PATIENCE_S)
        finally:
            self.senders.record.spells.append(Spell(self.name, now, time.time()))

    @contextmanager
    def crowds_at(self, gateway: str) -> Iterator[None]:
        """The block begins once both VMs have them, and ends once those with keys have been answered."""
        pair = [self.vm, self.partner]
        crowds = [self.senders.send_crowd(route, CROWD, gateway) for route in (pair, pair[::-1])]
        for vm, crowd in zip(pair, crowds):
            self.cluster.wait_for_vm(
                vm, lambda now: now["open_requests"] + sum(one.done() for one in crowd) >= CROWD,
                timeout=PATIENCE_S)
        yield
        wait_for(lambda: all(one.done() for crowd in crowds for one in crowd), f"the crowds of {self.name}",
                 PATIENCE_S)

    def lose_gateway(self, how: str, gateway: str) -> None:
        with self.crowds_at(gateway):
            self.ride_out(how, gateway)

    def bystander(self) -> str:
        """A host that runs neither of the two."""
        return self.random.choice(sorted(set(self.others()) - {self.primary_of(self.partner)}))

    def dead_gateway(self) -> None:
        self.lose_gateway("kill", self.bystander())

    def frozen_gateway(self) -> None:
        self.lose_gateway("pause", self.bystander())

    def dead_gateway_and_primary(self) -> None:
        self.lose_gateway("kill", self.primary)

    def cut_between_vms(self) -> None:
        """Each goes on answering calls whose responses the other cannot fetch."""
        if self.primary_of(self.partner) == self.primary:
            insist(self.cluster, "vm", "move", self.partner, "--to", self.bystander(), "--timeout", 30)
        other = self.primary_of(self.partner)
        with self.crowds_at(self.bystander()):
            if other != self.primary:  # A busy machine may have failed it back.
                self.dev("partition", self.primary, from_=other)
            time.sleep(2 * PAST_THE_LEASE_S)
            self.dev("heal")

    def move(self) -> None:
        heir = self.random.choice(self.others())
        insist(self.cluster, "vm", "move", self.vm, "--to", heir, "--timeout", 30)
