"""Clients that send parcels through the gateways, with http.client."""

import hashlib
import itertools
import json
import random
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import asdict
from http.client import HTTPException, HTTPSConnection

from harness import Cluster
from independent.clients import Clients
from independent.cycles.record import LARGE, PATIENCE_S, PLACES, VMS, Answer, Parcel, Record


class Senders(Clients):
    """They take the place of the stage's own clients."""

    def __init__(self, cluster: Cluster, seed: int, record: Record) -> None:
        super().__init__({}, cluster.tls, VMS, seed)
        self.cluster, self.seed, self.record = cluster, seed, record
        self.trust = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        self.references = itertools.count()
        self.pool = ThreadPoolExecutor(256)
        self.work: list[Future[None]] = []
        self.round_trips = dict.fromkeys(VMS, 0.0)  # When the latest that came back to each VM was sent.
        self.closing = self.given_up = False

    def new_parcel(self, route: list[str], size: int, work_ms: int, keyed: bool) -> Parcel:
        self.record.parcels.append(
            parcel := Parcel(f"p{next(self.references)}", tuple(route), size, work_ms, keyed))
        return parcel

    def post(self, parcel: Parcel, host: str, patience: float) -> tuple[int, bytes] | None:
        """None if its outcome is unknown."""
        headers = {"Host": f"{parcel.route[0]}.example"}
        headers |= {"Idempotency-Key": parcel.reference} if parcel.keyed else {}
        try:
            with closing(HTTPSConnection(self.cluster.gateway(host), context=self.trust,
                                         timeout=patience)) as connection:
                connection.request("POST", "/", json.dumps(asdict(parcel)), headers)
                response = connection.getresponse()
                return None if response.status in (503, 504) else (response.status, response.read())
        except (OSError, HTTPException):
            return None

    def deliver(self, parcel: Parcel, host: str, patience: float) -> None:
        sent, hosts = time.time(), self.cluster.hosts
        while not (reply := self.post(parcel, host, patience)):
            if self.given_up or not parcel.keyed:
                return
            time.sleep(0.05)
            host, patience = hosts[hosts.index(host) - 1], min(patience * 1.5, 5)
        names, _, load = reply[1].partition(b"\n")
        self.record.answers.append(Answer(parcel, sent, time.time(), reply[0], tuple(names.decode().split()),
                                          hashlib.sha256(load).hexdigest()))

    def keep_sending(self, vm: str, luck: random.Random) -> None:
        own = []
        while not self.closing:
            route, began = [vm], time.time()
            for _ in range(luck.choice([1, 2, 2, 3, 3])):
                route.append(luck.choice([other for other in VMS if other != route[-1]]))
            size = luck.choice([0] * 20 + [20_000] * 8 + [300_000, LARGE])
            own.append(self.new_parcel(route, size, luck.choice([0, 20, 100]), keyed=True))
            self.deliver(own[-1], luck.choice(self.cluster.hosts), luck.choice([0.1, 1, 1]))
            if vm in route[1:]:
                self.round_trips[vm] = max(self.round_trips[vm], began)
            if luck.random() < 0.1:
                self.deliver(luck.choice(own), luck.choice(self.cluster.hosts), 1)

    def send_crowd(self, route: list[str], count: int, host: str) -> list[Future[None]]:
        """All at once, for large responses. Every other one has a key."""
        parcels = [self.new_parcel(route, LARGE, 300, keyed=index % 2 == 0) for index in range(count)]
        crowd = [self.pool.submit(self.deliver, parcel, host, 5) for parcel in parcels]
        self.work += crowd
        return crowd

    def all_served_since(self, then: float) -> bool:
        for done in filter(Future.done, self.work):
            done.result()
        return min(self.round_trips.values()) > then

    @contextmanager
    def running(self) -> Iterator[None]:
        with self.pool:
            self.work += [self.pool.submit(self.keep_sending, vm, random.Random(f"{self.seed} {vm} {index}"))
                          for vm in VMS for index in range(PLACES + 2)]
            try:
                yield
                self.closing = True
                for one in self.work:
                    one.result(PATIENCE_S)
            finally:
                self.closing = self.given_up = True
