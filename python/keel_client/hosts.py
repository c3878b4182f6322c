"""What a client has learnt about whom to ask. For the event loop's thread."""

import asyncio
import time
from collections.abc import Collection

from keel_client.connections import Connections
from keel_client.profile import Profile

SUSPICION_S = 5  # For so long, a host that was silent is not asked first even if it is a primary.
# A VM remembers 4 MiB of a certificate's replies, or 8,192 of them, and refuses the numbers below those.
LEAST_REPLY_BYTES = 512
MOST_BYTES_AHEAD = 1 << 20  # Of replies that may come while one request's attempt says nothing.
MOST_BYTES_AWAITED = 4 << 20
LARGEST_REPLY_BYTES = 1 << 20
FIRST_REPLY_WAIT_S = 0.1
NEXT_REPLY_WAIT_S = 0.5


class Hosts:
    def __init__(self, profile: Profile) -> None:
        self.connections = Connections(profile.tls)
        self.addresses = list(dict.fromkeys(profile.addresses))  # The most promising first.
        self.suspect_until: dict[str, float] = {}

    def if_trusted(self, address: str | None) -> str | None:
        return address if address and self.suspect_until.get(address, 0) < time.monotonic() else None

    def best(self, favourite: str | None, asked: Collection[str]) -> str:
        if favourite and favourite not in asked:
            return favourite
        return next((address for address in self.addresses if address not in asked), self.addresses[0])

    def suspect(self, address: str) -> None:
        self.suspect_until[address] = time.monotonic() + SUSPICION_S
        self.addresses.sort(key=address.__eq__)

    def trust(self, address: str) -> None:
        if self.suspect_until.pop(address, None):
            self.addresses.sort(key=address.__ne__)


class Trail:
    """What the requests to one VM tell each other."""

    def __init__(self, primary: str | None = None) -> None:
        self.primary = primary
        self.heard_from = ""  # The last of `heard_at`.
        self.heard_at: dict[str, float] = {}
        self.scouted_at = 0.0
        self.reply_bytes = 0
        self.reply_size = 0.0  # The largest of late, or 0 before the first.
        self.awaited = 0  # Requests that have been let in, and have not ended.
        self.moved_at = 0.0  # When a reply came, or a request was let in.
        self.asked: dict[object, int] = {}  # Each delivery's `reply_bytes` when it last asked, lowest first.
        self.news = asyncio.get_running_loop().create_future()  # Done when another host is heard from.

    def hear(self, address: str) -> None:
        if address != self.heard_from:
            self.news.set_result(None)
            self.news = asyncio.get_running_loop().create_future()
        self.heard_from, self.heard_at[address] = address, time.monotonic()

    def count_reply(self, size: int) -> None:
        self.reply_bytes += max(size, LEAST_REPLY_BYTES)
        self.reply_size = max(size, LEAST_REPLY_BYTES, 0.95 * self.reply_size)
        self.moved_at = time.monotonic()

    def let_in(self) -> bool:
        """Not while the awaited replies could push each other out, unless they may wait for this one."""
        now = time.monotonic()
        fits = (self.awaited + 1) * (self.reply_size or LARGEST_REPLY_BYTES) <= MOST_BYTES_AWAITED
        if not fits and now < self.moved_at + (NEXT_REPLY_WAIT_S if self.reply_size else FIRST_REPLY_WAIT_S):
            return False
        if fits or self.reply_size:
            self.moved_at = now
        self.awaited += 1
        return True

    def note_asking(self, delivery: object) -> None:
        self.asked.pop(delivery, None)
        self.asked[delivery] = self.reply_bytes

    def is_outrun(self, delivery: object) -> bool:
        """If its connection is dead, more replies could make the VM forget its reply, or refuse it."""
        return self.reply_bytes - self.asked.get(delivery, self.reply_bytes) > MOST_BYTES_AHEAD

    def any_outrun(self) -> bool:
        return self.is_outrun(next(iter(self.asked), None))
