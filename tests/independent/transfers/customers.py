"""Clients that order transfers, with http.client at the gateway or with Keel's Python client."""

import json
import random
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import asdict, replace
from http.client import HTTPException, HTTPSConnection, parse_headers
from io import BytesIO
from pathlib import Path

from harness import Cluster
from independent.clients import Clients
from independent.transfers.record import KEYED, LEDGER, PATIENCE_S, PLAIN, SWAPS, VMS, Answer, Order
from keel_client import Abandoned, Busy, Client, OutcomeUnknown, Unavailable

Reply = tuple[int, str, bytes]  # The status, Keel-Error and the body.


class Customer:
    def __init__(self, cluster: Cluster, vm: str, name: str, seed: int, answers: list[Answer]) -> None:
        self.cluster, self.vm, self.name, self.answers = cluster, vm, name, answers
        self.random = random.Random(f"{seed} {name}")
        self.tls = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        self.orders: list[Order] = []
        self.served = 0.0  # When its latest finished transfer began.
        self.stopping = self.given_up = False

    def send(self, key: str, body: bytes, patience: float) -> Reply | None:
        """None if it must be repeated."""
        gateway = self.cluster.gateway(self.random.choice(self.cluster.hosts))
        try:
            with closing(HTTPSConnection(gateway, context=self.tls, timeout=patience)) as connection:
                connection.request("POST", "/", body, {"Host": f"{self.vm}.example", "Idempotency-Key": key})
                response = connection.getresponse()
                reply = response.status, response.headers.get("Keel-Error", ""), response.read()
        except (OSError, HTTPException):
            return None
        return None if response.status in (503, 504) else reply

    def close(self) -> None:
        pass

    def insist(self, order: Order) -> Answer:
        sent, patience = time.time(), self.random.choice([0.05, 0.5, 0.5, 0.5])
        while not (reply := self.send(order.request, json.dumps(asdict(order)).encode(), patience)):
            if self.given_up:
                raise TimeoutError(f"{order} was never answered")
            time.sleep(0.02)
            patience = min(patience * 1.5, 10)
        answer = Answer(self.vm, order, sent, time.time(), reply[0], reply[1], reply[2].decode())
        self.answers.append(answer)
        return answer

    def place(self, order: Order) -> None:
        """If its program ends, it is ordered again, and only the legs' keys keep it from being paid twice."""
        while True:
            self.orders.append(replace(order, request=f"{self.name}:{len(self.orders)}"))
            if self.insist(self.orders[-1]).error not in ("abandoned", "no-response"):
                return

    def run(self) -> None:
        legs = [KEYED, KEYED, PLAIN, SWAPS]
        legs += [f"{LEDGER}>{bank}" for bank in (KEYED, PLAIN, SWAPS) if self.vm != LEDGER]
        with closing(self):
            while not self.stopping:
                began, reference = time.time(), f"{self.name}-{len(self.orders)}"
                self.place(Order("", reference, 100, tuple(self.random.choices(legs, k=2)),
                                 self.random.choice([2, 10, 30, 60_000, 60_000])))
                self.served = began
                old, luck = self.random.choice(self.orders), self.random.random()
                if luck < 0.1:
                    self.insist(old)
                elif luck < 0.2:  # As by a clerk's mistake.
                    self.place(replace(old, amount=self.random.choice([100, 200])))


class JournalledCustomer(Customer):
    """After some timeouts it starts afresh from its journal, as its next process would."""

    def open(self, journal: Path) -> "JournalledCustomer":
        self.journal, self.client = journal, Client(self.cluster.profile)
        self.inbox = self.client.inbox(self.vm, self.name, journal=journal)
        return self

    def close(self) -> None:
        self.client.close()

    def send(self, key: str, body: bytes, patience: float) -> Reply | None:
        try:
            reply = BytesIO(self.inbox.send(body, key=key, timeout=patience))
        except Abandoned:
            return 502, "abandoned", b""
        except (OutcomeUnknown, Busy, Unavailable):
            if self.random.random() < 0.2:
                self.close()
                self.open(self.journal)
            return None
        return int(reply.readline().split()[1]), parse_headers(reply).get("Keel-Error", ""), reply.read()


class Customers(Clients):
    """They take the place of the stage's own clients."""

    def __init__(self, cluster: Cluster, seed: int, folder: Path, answers: list[Answer]) -> None:
        super().__init__({}, cluster.tls, VMS, seed)
        self.all = [Customer(cluster, vm, f"{vm}-g{index}", seed, answers)
                    for vm in VMS for index in range(2 if vm == LEDGER else 6)]
        self.all += [JournalledCustomer(cluster, vm, name, seed, answers).open(folder / f"{name}.journal")
                     for vm in VMS for name in (f"{vm}-j0", f"{vm}-j1")]

    def all_served_since(self, then: float) -> bool:
        for run in self.runs:
            if run.done():
                run.result()
        return all(customer.served > then for customer in self.all)

    @contextmanager
    def running(self) -> Iterator[None]:
        with ThreadPoolExecutor(len(self.all)) as pool:
            self.runs = [pool.submit(customer.run) for customer in self.all]
            try:
                yield
                for customer in self.all:
                    customer.stopping = True
                for run in self.runs:
                    run.result(PATIENCE_S)
            finally:
                for customer in self.all:
                    customer.stopping = customer.given_up = True
