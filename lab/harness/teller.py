"""A steady stream of instructions for the `settle` guest, and the check that each was applied once."""

import base64
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass

from harness.cluster import Cluster, wait_for


@dataclass
class Instruction:
    key: str
    sent_ns: int
    answered_ns: int
    reply: str


class Teller:
    """Sends one instruction at a time while its `with` block lasts, repeating each until it is answered."""

    def __init__(self, cluster: Cluster, vm: str, via: Sequence[str] = (), per_s: float = 50,
                 patience: float = 0.3, name: str = "teller") -> None:
        self.vm = vm
        self.name = name
        self.api = cluster.api(via, patience)
        self.period = 1 / per_s
        self.sent = 0
        self.answered: list[Instruction] = []
        self.failure: Exception | None = None
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)

    def __enter__(self) -> "Teller":
        self.thread.start()
        self.wait_for_progress()
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        self.stopping.set()
        if not raised:
            self.thread.join()
            self.raise_failure()

    def run(self) -> None:
        with closing(self.api):
            try:
                while not self.stopping.wait(self.period):
                    self.send_next()
            except Exception as error:
                self.failure = error

    def send_next(self) -> None:
        self.sent += 1
        key, start = f"{self.vm}/{self.name}/{self.sent}", time.time_ns()
        target = f"/v1/vms/{self.vm}/inbox/{self.name}/{self.sent}"
        response = self.api.call("PUT", target, f"settle {key} paid".encode(), timeout=90)
        assert response.status == 200, response.body
        self.answered.append(Instruction(key, start, time.time_ns(), response.body.decode()))

    def raise_failure(self) -> None:
        if self.failure:
            raise self.failure

    def wait_for_progress(self, instructions: int = 5, timeout: float = 60) -> None:
        goal = len(self.answered) + instructions
        wait_for(lambda: len(self.answered) >= goal or self.failure, f"replies from {self.vm}", timeout)
        self.raise_failure()

    def outage_s(self, since_ns: int) -> float:
        """From then until the reply to an instruction that was sent after it."""
        first = wait_for(lambda: next((one for one in self.answered if one.sent_ns >= since_ns), None),
                         f"a reply from {self.vm}")
        return (first.answered_ns - since_ns) / 1e9

    def longest_wait_s(self, since_ns: int = 0) -> float:
        return max(one.answered_ns - one.sent_ns for one in self.answered if one.answered_ns > since_ns) / 1e9


@dataclass
class Tally:
    sent: int
    applied: int
    duplicated: int
    lost: int
    resent: int
    wrong_replies: int  # They do not give the outcome that the bank recorded.

    def exactly_once(self) -> bool:
        return self.sent > 0 and self == Tally(self.sent, self.sent, 0, 0, 0, 0)


def tally(cluster: Cluster, *tellers: Teller) -> Tally:
    """Compares what tellers that have stopped sent, and were told, with the bank's audit log."""
    audit = cluster.audit()
    swaps = [(base64.b64decode(one["key"]).decode(), one) for one in audit if one["kind"] == "applied"]
    times = Counter(key for key, _ in swaps)
    replies = {key: f"settled {entry['number']}" for key, entry in swaps if entry["swapped"]}
    instructions = [one for teller in tellers for one in teller.answered]
    return Tally(
        sent=sum(teller.sent for teller in tellers),
        applied=sum(times[one.key] > 0 for one in instructions),
        duplicated=sum(count - 1 for count in times.values()),
        lost=sum(times[one.key] == 0 for one in instructions),
        resent=sum(entry["kind"] == "resent" for entry in audit),
        wrong_replies=sum(one.reply != replies.get(one.key) for one in instructions),
    )
