"""Planned moves and failures. Each ends once every payment that it met has been answered."""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from typing import Any

import psycopg2  # type: ignore[import]

from harness import Cluster, CommandFailed, wait_for
from harness.https_bank import HttpsBank
from independent.payments.payers import Payer
from independent.payments.record import KEYED, PLAIN, VMS, Fault, Harm

PATIENCE_S = 120  # For a state that must come. No check rests on how soon.

Plan = list[tuple[Callable[[], None], Harm]]


def insist(cluster: Cluster, *command: object) -> Any:
    """A busy machine can fail a VM over at any time, and a command that meets this may fail."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return cluster.keel(*command)
        except CommandFailed as error:
            if time.monotonic() > deadline:
                raise
            print(f"  keel {command}: exit {error.code}", flush=True)
            time.sleep(0.2)


@contextmanager
def holding(bank: HttpsBank, calls: int) -> Iterator[None]:
    """So many calls have arrived at the bank, which pays and answers them only afterwards."""
    with closing(psycopg2.connect(bank.database)) as connection, connection.cursor() as cursor:
        cursor.execute("lock table payments")
        waiting = "select pid from pg_locks where not granted"
        wait_for(lambda: len(bank.sql(waiting)) >= calls, "calls to arrive at the bank", PATIENCE_S)
        yield


class Faults:
    def __init__(self, cluster: Cluster, banks: dict[str, HttpsBank], payers: list[Payer], seed: int) -> None:
        self.cluster, self.banks, self.payers = cluster, banks, payers
        self.dev = cluster.dev
        self.random = random.Random(seed)
        self.vm = self.primary = self.other = ""
        self.inflicted: list[Fault] = []

    def run(self, seconds: float) -> None:
        """The first few once, and then all in any order until the time is up."""
        first: Plan = [(self.move, "planned"), (self.move_with_calls_out, "planned"),
                       (self.crash_with_calls_out, "failure"), (self.freeze, "failure"),
                       (self.cut, "failure")]
        more: Plan = [(self.drain, "planned"), (self.crash, "failure"), (self.wipe, "failure"),
                      (self.reboot, "failure"), (self.restart, "failure"), (self.broken_move, "failure"),
                      (self.bank_crash, "failure"), (self.power_cut, "power cut")]
        self.await_calm()
        end = time.time() + seconds
        for fault, harm in first:
            self.inflict(fault, harm)
        while time.time() < end:
            self.inflict(*self.random.choice(first + more))
            time.sleep(self.random.uniform(0, 3))

    def inflict(self, fault: Callable[[], None], harm: Harm) -> None:
        self.vm = self.random.choice(VMS)
        self.primary = self.cluster.wait_until_protected(self.vm, timeout=PATIENCE_S)["primary"]
        self.other = self.random.choice([host for host in self.cluster.hosts if host != self.primary])
        start, end = time.time(), float("inf")
        print(f"{start:.3f} {fault.__name__} ({self.vm} on {self.primary})", flush=True)
        try:
            fault()
            self.dev("heal")
            end = self.await_calm()
        finally:
            self.inflicted.append(Fault(fault.__name__, harm, start, end))

    def await_calm(self) -> float:
        """Gives the time from which new payments met no fault."""
        for host in self.cluster.hosts:
            self.cluster.call("GET", "/readyz", via=[host], timeout=PATIENCE_S)
        for vm in VMS:
            self.cluster.wait_until_protected(vm, timeout=PATIENCE_S)
        now = time.time()
        wait_for(lambda: all(payer.served > now for payer in self.payers), "all clients to pay", PATIENCE_S)
        return now

    def ride_out(self, *command: object, **options: object) -> None:
        self.dev(*command, **options)
        now = time.time()
        wait_for(lambda: any(payer.served > now for payer in self.payers if self.vm in payer.route),
                 f"{self.vm} to pay after {command}", PATIENCE_S)

    @contextmanager
    def calls_out(self) -> Iterator[None]:
        """Every VM has calls open at the bank without keys, and some VM at the other."""
        plain_payers = sum(payer.route[-1] == PLAIN for payer in self.payers)
        with holding(self.banks[PLAIN], plain_payers), holding(self.banks[KEYED], 1):
            yield

    def move(self) -> None:
        insist(self.cluster, "vm", "move", self.vm, "--to", self.other, "--timeout", 30)

    def move_with_calls_out(self) -> None:
        with self.calls_out():
            self.move()

    def drain(self) -> None:
        insist(self.cluster, "host", "drain", self.primary, "--timeout", 30)
        insist(self.cluster, "host", "ok-to-stop", self.primary)
        self.reboot()
        insist(self.cluster, "host", "uncordon", self.primary)

    def crash(self) -> None:
        self.ride_out("kill", self.primary)

    def crash_with_calls_out(self) -> None:
        with self.calls_out():
            self.dev("kill", self.primary)
            self.cluster.wait_for_vm(self.vm, lambda vm: vm["state"] == "running"
                                     and vm["primary"] != self.primary, [self.other], PATIENCE_S)

    def wipe(self) -> None:
        self.ride_out("kill", self.primary, wipe=True)

    def freeze(self) -> None:
        self.ride_out("pause", self.primary, only_daemon=self.random.random() < 0.5)

    def cut(self) -> None:
        """The old primary still reaches the banks and its clients."""
        others = [host for host in self.cluster.hosts if host != self.primary]
        self.ride_out("partition", self.primary, from_=others)

    def reboot(self) -> None:
        self.dev("reboot", self.primary)

    def restart(self) -> None:
        self.dev("restart", self.primary)

    def broken_move(self) -> None:
        insist(self.cluster, "vm", "move", self.vm, "--to", self.other, "--no-wait")
        time.sleep(self.random.uniform(0, 0.2))
        self.ride_out(self.random.choice(["kill", "pause"]), self.random.choice([self.primary, self.other]))

    def bank_crash(self) -> None:
        bank = self.banks[self.random.choice([KEYED, PLAIN])]
        bank.kill()
        bank.serve()

    def power_cut(self) -> None:
        self.dev("reboot", *self.cluster.hosts)
