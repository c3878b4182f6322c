"""Clients that know only HTTP, and repeat a payment with its key at any gateway until it is answered."""

import json
import random
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPException, HTTPSConnection

from harness import Cluster
from independent.payments.record import KEYED, PLAIN, VMS, Route, Try

UNDECIDED = (0, 503, 504)


def routes() -> Iterator[Route]:
    """One for each client. Every VM pays both banks, calls another, and is called back by it."""
    for vm, other in zip(VMS, VMS[1:] + VMS[:1]):
        yield from [(vm, KEYED)] * 8
        yield from [(vm, other, KEYED), (vm, other, vm, KEYED), (vm, PLAIN), (vm, other, PLAIN)]


class Payer:
    def __init__(self, cluster: Cluster, name: str, route: Route, seed: int, tries: list[Try]) -> None:
        self.name, self.route, self.tries = name, route, tries
        self.random = random.Random(f"{seed} {name}")
        self.gateways = [cluster.gateway(host) for host in cluster.hosts]
        self.tls = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        self.connection = self.connect(patience=2)
        self.served = 0.0  # When its latest answered payment began.
        self.stopping = self.abandoned = False

    def connect(self, patience: float) -> HTTPSConnection:
        return HTTPSConnection(self.random.choice(self.gateways), context=self.tls, timeout=patience)

    def send(self, reference: str, altered: bool) -> int:
        order = json.dumps({"reference": reference, "route": self.route[1:], "amount": int(altered)})
        headers = {"Host": f"{self.route[0]}.example", "Idempotency-Key": reference}
        sent = time.time()
        try:
            self.connection.request("POST", "/payments", order.encode(), headers)
            response = self.connection.getresponse()
            status, body = response.status, response.read()
        except (OSError, HTTPException):
            status, body = 0, b""
        self.tries.append(Try(reference, self.route, altered, sent, time.time(), status, body))
        return status

    def insist(self, number: int, altered: bool = False) -> None:
        patience = 1.0  # Less than a failover takes, so that repeats meet their first tries.
        while not self.abandoned and self.send(f"{self.name}-{number}", altered) in UNDECIDED:
            self.connection.close()
            time.sleep(0.02)
            self.connection = self.connect(patience)
            patience = min(patience * 1.5, 20)

    def run(self) -> None:
        number = 0
        while not self.stopping:
            number += 1
            began = time.time()
            self.insist(number)
            self.served = began
            if number % 8 == 1:
                self.insist(self.random.randint(1, number), altered=number % 32 == 1)
        self.connection.close()


@contextmanager
def paying(payers: list[Payer]) -> Iterator[None]:
    with ThreadPoolExecutor(len(payers)) as pool:
        runs = [pool.submit(payer.run) for payer in payers]
        try:
            yield
            for payer in payers:
                payer.stopping = True
            for run in runs:
                run.result(timeout=120)
        finally:
            for payer in payers:
                payer.stopping = payer.abandoned = True
