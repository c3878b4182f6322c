"""Whether the outlet is as quick as its parts allow.

A limit in milliseconds would fail on a busy machine. So swaps are timed in turn with what they cannot be
quicker than, on the same machine at the same moment: two requests that make no swap, and one write to etcd.
"""

import itertools
import statistics
import time
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPSConnection

from harness.cluster import Cluster
from harness.etcd_chaos.judge import Instruction
from harness.etcd_chaos.load import PATIENCE_S
from keel_client import Inbox

MOST_SLOWDOWN = 3
# How many requests go together, and how often that is timed. A crowd shows an outlet that does not batch.
TRIALS = {1: 21, 64: 7}


@dataclass
class Pace:
    together: int
    swaps_s: float
    parts_s: float

    def slow(self) -> bool:
        return self.swaps_s > MOST_SLOWDOWN * self.parts_s

    def __str__(self) -> str:
        return (f"swaps sent {self.together} at a time took {self.swaps_s * 1000:.1f} ms, "
                f"and their parts {self.parts_s * 1000:.1f} ms")


class Stopwatch:
    def __init__(self, cluster: Cluster, stream: str, inbox: Inbox) -> None:
        self.cluster = cluster
        self.stream = stream
        self.inbox = inbox
        self.numbers = itertools.count()
        self.instructions: list[Instruction] = []  # For the judge, who sees their swaps too.

    def measure(self, trials: dict[int, int] = TRIALS) -> list[Pace]:
        """The cluster must be whole, and otherwise idle."""
        leader = self.cluster.servers[self.cluster.lease_leader()]["address"]
        with closing(HTTPSConnection(leader, context=self.cluster.tls, timeout=PATIENCE_S)) as etcd:
            return [self.compare(etcd, together, times) for together, times in trials.items()]

    def compare(self, etcd: HTTPSConnection, together: int, times: int) -> Pace:
        swaps, parts = zip(*((self.time_swaps(together), self.time_parts(etcd, together))
                             for _ in range(times)))
        return Pace(together, statistics.median(swaps), statistics.median(parts))

    def ask(self, requests: list[str]) -> list[str]:
        futures = [self.inbox.submit(request, timeout=PATIENCE_S) for request in requests]
        return [future.result().decode() for future in futures]

    def time_swaps(self, count: int) -> float:
        keys = [f"timed-{next(self.numbers)}" for _ in range(count)]
        start = time.monotonic()
        replies = self.ask([f"settle {key} paid" for key in keys])
        end = time.monotonic()
        self.instructions += [Instruction(self.stream, key, None, "paid", start, end, reply)
                              for key, reply in zip(keys, replies)]
        return end - start

    def time_parts(self, etcd: HTTPSConnection, count: int) -> float:
        """A swap waits for a commit before it leaves, and its reply waits for another."""
        start = time.monotonic()
        self.ask(["count"] * count)
        etcd.request("GET", "/health")  # It goes through a majority of etcd, as a write does.
        etcd.getresponse().read()
        self.ask(["count"] * count)
        return time.monotonic() - start
