"""Restarts and crashes of programs, alone and amid the stage's failures of hosts."""

import json
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import wait_for
from independent import record
from independent.faults import Failures
from independent.payments.faults import insist
from independent.stage import Fault
from independent.transfers.banks import Bank
from independent.transfers.clerk import Clerk
from independent.transfers.customers import Customers
from independent.transfers.record import GO, LEDGER, PATIENCE_S, PYTHON, VMS, Ending

PROGRAMS = {GO: "/teller", LEDGER: "/teller", PYTHON: "/usr/bin/python3"}
MOST_CRASHES = 4  # In a row, since each doubles the policy's wait.


class Upsets(Failures):
    def __init__(self, clerk: Clerk, customers: Customers, banks: list[Bank], seed: int,
                 folder: Path) -> None:
        super().__init__(clerk.cluster, customers, record.Record(0), seed, folder)  # No time is judged.
        self.clerk, self.customers, self.banks = clerk, customers, banks

    def faults(self) -> list[Fault]:
        of_programs = [self.restart, self.restart_at_silent_banks, self.hurried_restart, self.program_crash,
                       self.crash_at_silent_banks, self.ending_meets_failure, self.ending_meets_failure]
        return [*of_programs, *of_programs, self.crash, self.short_pause, self.long_pause, self.daemon_pause,
                self.partition, self.one_way_partition, self.wipe, self.bank_restart, self.move,
                self.broken_move, self.runner_kill, self.crash_with_a_backup_behind]

    def run(self, seconds: float, only: list[str]) -> None:
        """The first few once, and then all in any order until the time is up."""
        first = [(self.restart_at_silent_banks, PYTHON), (self.crash, GO),
                 (self.crash_at_silent_banks, PYTHON), (self.move, LEDGER),
                 (self.crash_at_silent_banks, GO), (self.long_pause, PYTHON),
                 (self.restart, GO), (self.partition, LEDGER), (self.hurried_restart, LEDGER)]
        later = [fault for fault in self.faults() if fault.__name__ in only] or self.faults()
        self.await_service()
        end = time.time() + seconds
        for fault, vm in first:
            self.upset(fault, vm)
        while time.time() < end:
            self.upset(self.random.choice(later), self.random.choice(VMS))

    def upset(self, fault: Fault, vm: str) -> None:
        self.vm, self.primary = vm, self.cluster.wait_until_protected(vm, timeout=PATIENCE_S)["primary"]
        self.backups = sorted(self.members(vm) - {self.primary})
        self.name = f"{fault.__name__} ({vm} on {self.primary})"
        print(f"{time.time():.3f} {self.name}", flush=True)
        fault()
        self.dev("heal")
        self.await_service()
        self.await_protection()
        self.clerk.resolve_doubts()

    def await_service(self, vms: Sequence[str] | None = None) -> None:
        now = time.time()
        wait_for(lambda: self.customers.all_served_since(now), f"transfers after {self.name}", PATIENCE_S)

    @contextmanager
    def ending(self, rough: bool) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            self.clerk.record.endings.append(Ending(self.vm, rough, start, time.time()))

    @contextmanager
    def silent_banks(self) -> Iterator[None]:
        """One of them has a leg that this VM waits for."""
        with self.banks[0].withholding(), self.banks[1].withholding():
            arrivals = self.clerk.record.arrivals
            before = len(arrivals)
            wait_for(lambda: any(one.reference.startswith(self.vm) for one in arrivals[before:]),
                     "a leg to arrive", PATIENCE_S)
            yield

    def replace_program(self, *options: object) -> None:
        """It may be refused, or find the next program held."""
        code = self.exit_code("vm", "restart", self.vm, "--program", PROGRAMS[self.vm], "--timeout", 100,
                              *options)
        if code == 0 and not options:
            self.clerk.record.restarted.append(self.vm)
        self.cluster.wait_for_vm(self.vm, lambda vm: vm["state"] == "running" and not vm["restarting"],
                                 timeout=PATIENCE_S)

    def restart(self) -> None:
        with self.ending(rough=False):
            self.replace_program()

    def restart_at_silent_banks(self) -> None:
        with ThreadPoolExecutor(1) as operator:
            with self.silent_banks():
                done = operator.submit(self.restart)
                self.cluster.wait_for_vm(self.vm, lambda vm: vm["restarting"] == "finishing" or done.done(),
                                         timeout=PATIENCE_S)
            done.result()

    def hurried_restart(self) -> None:
        with self.ending(rough=True):
            self.replace_program("--finish-within", 0, "--grace", self.random.choice([0, 0.05]))

    def program_crash(self) -> None:
        with self.ending(rough=True):
            target = f"/v1/vms/{self.vm}/inbox/poison/{next(self.cluster.numbers)}"
            self.cluster.call("PUT", target, json.dumps({"reference": "crash"}).encode(), timeout=PATIENCE_S)
            vm = self.cluster.wait_for_vm(self.vm, lambda vm: vm["program"], timeout=PATIENCE_S)
            if vm["program"]["restarts"] >= MOST_CRASHES:
                self.replace_program("--finish-within", 0, "--grace", 0)

    def crash_at_silent_banks(self) -> None:
        with self.silent_banks():
            self.program_crash()

    def ending_meets_failure(self) -> None:
        ending = self.random.choice([self.restart, self.hurried_restart, self.program_crash])
        failure = self.random.choice([self.crash, self.long_pause, self.partition, self.move])
        delay = self.random.choice([0, 0.03, 0.1, 0.3])
        with ThreadPoolExecutor(1) as operator:
            done = operator.submit(ending)
            time.sleep(delay)
            failure()
            self.dev("heal")
            done.result()

    def move(self) -> None:
        heir = self.random.choice(self.others())
        insist(self.cluster, "vm", "move", self.vm, "--to", heir, "--timeout", 30)
