"""Instructions that go on arriving whatever fails."""

import itertools
import random
import threading
import time
from concurrent.futures import Future, wait
from functools import partial

from harness.cluster import wait_for
from harness.etcd_chaos.judge import Instruction
from keel_client import Inbox

SHARED_KEYS = 8
PATIENCE_S = 120
# A VM gets no more while this much of its load is open. No fault lasts as long, but on a machine too slow for
# the rate the backlog would grow from each fault to the next.
BACKLOG_S = 10


class Load:
    """Half make a key of their own. The rest toggle a few that all VMs share, where a repeat can succeed."""

    def __init__(self, inboxes: dict[str, Inbox], per_s: float, seed: int) -> None:
        """`inboxes` are by their VMs' streams."""
        self.inboxes = inboxes
        self.per_s = per_s
        self.draw = random.Random(seed)
        self.instructions: list[Instruction] = []
        self.open: dict[str, set[Future[bytes]]] = {stream: set() for stream in inboxes}
        self.served = dict.fromkeys(inboxes, 0.0)  # When the newest instruction with a reply was sent.
        self.skipped = 0
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)

    def __enter__(self) -> "Load":
        self.thread.start()
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        self.stopping.set()
        self.thread.join()
        if not raised:
            wait(set().union(*self.open.values()))
            wait_for(lambda: not any(self.open.values()), "the last replies")

    def run(self) -> None:
        due = time.monotonic()
        for count in itertools.count():
            due += self.draw.expovariate(self.per_s)
            if self.stopping.wait(due - time.monotonic()):
                return
            key, expected, value = f"own-{count}", None, "paid"
            if self.draw.random() < 0.5:
                key = f"shared-{self.draw.randrange(SHARED_KEYS)}"
                expected, value = self.draw.choice([(None, "on"), ("on", "off"), ("off", "on")])
            one = Instruction(self.draw.choice(list(self.inboxes)), key, expected, value, time.monotonic())
            if len(self.open[one.stream]) > BACKLOG_S * self.per_s / len(self.inboxes):
                self.skipped += 1
                continue
            self.instructions.append(one)
            future = self.inboxes[one.stream].submit(f"settle {key} {expected or ''} {value}",
                                                     timeout=PATIENCE_S)
            self.open[one.stream].add(future)
            future.add_done_callback(partial(self.note, one))

    def note(self, instruction: Instruction, future: Future[bytes]) -> None:
        instruction.answered_s = time.monotonic()
        instruction.reply = repr(future.exception()) if future.exception() else future.result().decode()
        if not future.exception():
            self.served[instruction.stream] = max(self.served[instruction.stream], instruction.sent_s)
        self.open[instruction.stream].remove(future)

    def wait_until_served(self) -> None:
        now = time.monotonic()
        wait_for(lambda: min(self.served.values()) > now, "every VM to answer", timeout=60)
