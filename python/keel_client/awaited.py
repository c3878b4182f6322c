"""Tells a VM which replies an inbox still awaits. It keeps those, and holds their numbers open, whatever else
it must drop. Each request carries the list. It goes by itself when no request does.
"""

import asyncio
import operator
import secrets
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from keel_client.connections import Message
from keel_client.delivery import Delivery
from keel_client.errors import KeelError
from keel_client.hosts import Hosts, Trail

LINGER_S = 0.05  # For a request to come and carry a change.
REPEAT_S = 1.0  # A VM that is short of room gives up on a client that has been silent for 3 s.
LEAVE_S = 0.25  # How long a client that is closing tries to say what it has fetched.
URGENT_BYTES = 1 << 20  # The guest may be waiting for the room that so many have freed.


class Awaited:
    """For the event loop's thread."""

    def __init__(self, hosts: Hosts, trail: Trail, question: Message, patience: float,
                 save_replies: Callable[[], None] | None, telling: set["Awaited"]) -> None:
        """`question` asks for the VM's id, and so runs nothing. It is in `telling` while it has a task."""
        self.telling = telling
        self.save_replies = save_replies
        self.hosts = hosts
        self.trail = trail
        self.report = replace(question, awaits=self.header)
        self.patience = patience
        self.session = secrets.randbits(64)
        self.numbers = Counter[int]()  # A request may be resent while it is in flight.
        self.serial = self.told_serial = 0
        self.told_at = 0.0
        self.untold_bytes = 0
        self.urgent = asyncio.Event()
        self.teller: asyncio.Task[None] | None = None

    def add(self, number: int) -> None:
        self.numbers[number] += 1
        self.serial += 1
        if not self.teller or self.teller.done():
            self.told_at = time.monotonic()
            self.telling.add(self)
            self.teller = asyncio.create_task(self.keep_telling())

    def remove(self, number: int, reply_bytes: int) -> None:
        self.numbers[number] -= 1
        if not self.numbers[number]:
            del self.numbers[number]
        self.serial += 1
        self.untold_bytes += reply_bytes
        if self.untold_bytes >= URGENT_BYTES:
            self.urgent.set()

    def header(self) -> str:
        """For a message that is being sent."""
        if self.save_replies:
            self.save_replies()  # The VM may drop those that this list leaves out.
        self.note_told()
        numbers = sorted(self.numbers)
        return " ".join(map(str, [self.session, self.serial, *map(operator.sub, numbers, [0, *numbers])]))

    def note_told(self) -> None:
        self.told_serial, self.told_at, self.untold_bytes = self.serial, time.monotonic(), 0

    async def keep_telling(self) -> None:
        while self.numbers or self.told_serial != self.serial:
            with suppress(TimeoutError):
                await asyncio.wait_for(self.urgent.wait(), LINGER_S)
            self.urgent.clear()
            due = self.told_at + (REPEAT_S if self.told_serial == self.serial else LINGER_S)
            if self.untold_bytes < URGENT_BYTES and time.monotonic() < due:
                continue
            self.note_told()  # If it is lost, the next list makes up for it.
            await self.tell(3 * REPEAT_S)
        self.telling.remove(self)

    async def tell(self, timeout: float) -> None:
        with suppress(KeelError):
            delivery = Delivery(self.hosts, Trail(self.trail.primary), self.report, self.patience)
            await delivery.run(time.monotonic() + timeout)

    async def take_leave(self) -> None:
        """If this is lost, the VM only keeps the fetched replies for longer."""
        await self.tell(LEAVE_S)
