"""Gets one message answered by some host.

A host that is frozen, cut off or without power says nothing, and neither does one whose guest is slow. So
a silent host is not given up: the next one is asked as well. That one holds the message until the VM has a
primary, and the first answer wins.
"""

import asyncio
import itertools
import random
import re
import ssl
import time
from collections.abc import Iterator
from dataclasses import dataclass

from keel_client.connections import Attempt, Connections, Message
from keel_client.errors import Forbidden, KeelError, Unavailable
from keel_client.profile import Profile
from keel_client.response import Response, considering

MOST_OPEN = 3  # Attempts at one message. A further one replaces the oldest.
QUICK_ATTEMPTS = 5  # Once this many have met silence, it is probably the guest that is slow.
SLOW_FACTOR = 4
LONGEST_BACKOFF_S = 0.2
LINGER_S = 1  # An attempt that lost the race may still end in time to save its connection.
SUSPICION_S = 5
BUSY, UNAVAILABLE, UNKNOWN = 429, 503, 504

Asking = asyncio.Task[Response | Exception]


def backoff(failures: int) -> float:
    return min(LONGEST_BACKOFF_S, 0.005 * failures) * random.uniform(0.5, 1)


def is_distrust(failure: Exception) -> bool:
    """Either side refused the other's certificate, so no request was read."""
    return isinstance(failure, ssl.SSLError) and bool(re.search("CERTIFICATE|UNKNOWN_CA", str(failure)))


@dataclass
class Trail:
    """What the replies of one VM have shown."""

    primary: str | None = None
    heard_from: str | None = None
    heard_at: float = 0


class Courier:
    """Knows which hosts have answered lately. For the event loop's thread."""

    def __init__(self, profile: Profile) -> None:
        self.connections = Connections(profile.tls)
        self.addresses = list(dict.fromkeys(profile.addresses))  # The most promising first.
        self.suspect_until: dict[str, float] = {}

    def candidates(self, favourite: str | None) -> Iterator[str]:
        if favourite and self.suspect_until.get(favourite, 0) < time.monotonic():
            yield favourite
        yield from itertools.cycle(sorted(self.addresses, key=lambda address: address == favourite))

    def suspect(self, address: str) -> None:
        self.suspect_until[address] = time.monotonic() + SUSPICION_S
        self.addresses.sort(key=address.__eq__)


class Delivery:
    """One message on its way. `in_doubt` is whether an attempt that got no answer may have taken effect."""

    def __init__(self, courier: Courier, message: Message, trail: Trail | None = None,
                 in_doubt: bool = False) -> None:
        self.courier = courier
        self.message = message
        self.trail = trail or Trail()
        self.candidates = courier.candidates(self.trail.primary)
        self.in_doubt = in_doubt
        self.open: dict[Asking, Attempt] = {}
        self.silences = 0
        self.failures = 0
        self.distrusted: set[str] = set()
        self.problem: KeelError | None = None

    async def run(self, deadline: float, patience: float, repeat: bool = True,
                  until_busy: bool = False) -> Response:
        """The first answer that is final. With `until_busy`, so is a 429 that leaves no doubt."""
        try:
            next_attempt, start = 0.0, time.monotonic()
            while (now := time.monotonic()) < deadline:
                if now < start + SLOW_FACTOR * patience and self.is_being_served():
                    next_attempt = max(next_attempt, self.trail.heard_at + patience)
                if now >= next_attempt:
                    self.ask_next()
                    next_attempt = now + patience * (1 if self.silences < QUICK_ATTEMPTS else SLOW_FACTOR)
                for attempt, result in await self.results(min(next_attempt, deadline) - now):
                    if isinstance(result, Response) and (
                            not repeat or result.status not in (BUSY, UNAVAILABLE, UNKNOWN)
                            or (until_busy and result.status == BUSY and not self.doubt())):
                        return self.accept(attempt, result)
                    next_attempt = min(next_attempt, time.monotonic() + self.note_failure(attempt, result))
                    if not repeat or self.distrusted.issuperset(self.courier.addresses):
                        deadline = 0
            for attempt in self.open.values():
                self.courier.suspect(attempt.address)
            raise considering(self.doubt(), self.problem or Unavailable("no host answered in time"))
        finally:
            for asking in self.open:
                asking.cancel()

    def is_being_served(self) -> bool:
        """A host that replies to the VM's other requests is only loaded, and repeats would add to that."""
        return any(attempt.address == self.trail.heard_from for attempt in self.open.values())

    def doubt(self) -> bool:
        return self.message.method != "GET" and (self.in_doubt or any(a.sent for a in self.open.values()))

    def ask_next(self) -> None:
        if self.open:
            self.silences += 1
            self.courier.suspect(next(iter(self.open.values())).address)
        if len(self.open) == MOST_OPEN:
            oldest = next(iter(self.open))
            self.in_doubt |= self.open.pop(oldest).sent
            oldest.cancel()
        attempt = Attempt(next(self.candidates))
        self.open[asyncio.create_task(self.courier.connections.ask(attempt, self.message))] = attempt

    async def results(self, timeout: float) -> Iterator[tuple[Attempt, Response | Exception]]:
        """Lazily, so that one which the caller does not reach still counts as open."""
        if not self.open:
            await asyncio.sleep(timeout)
            return iter(())
        done, _ = await asyncio.wait(self.open, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        return ((self.open.pop(asking), asking.result()) for asking in done)

    def accept(self, attempt: Attempt, response: Response) -> Response:
        self.courier.suspect_until.pop(attempt.address, None)
        if response.status == 200:
            self.trail.heard_from, self.trail.heard_at = attempt.address, time.monotonic()
        response.in_doubt = self.doubt()
        for asking, other in self.open.items():
            # One that has not been sent must not start now, after its caller has moved on.
            asyncio.get_running_loop().call_later(LINGER_S, asking.cancel) if other.sent else asking.cancel()
        self.open = {}
        return response

    def note_failure(self, attempt: Attempt, result: Response | Exception) -> float:
        """Returns how long to wait before the next attempt."""
        self.failures += 1
        if isinstance(result, Response):
            self.in_doubt |= result.status == UNKNOWN
            self.problem = result.error()
            if result.status == BUSY:
                return backoff(self.failures)
        elif is_distrust(result):
            self.distrusted.add(attempt.address)
            self.problem = Forbidden(f"{attempt.address}: {result}")
        else:
            self.in_doubt |= attempt.sent
            self.problem = Unavailable(f"{attempt.address}: {result!r}")
            self.courier.connections.drop(attempt.address)  # A host that restarted has lost the others too.
        self.courier.suspect(attempt.address)
        return 0 if self.failures < len(self.courier.addresses) else backoff(self.failures)
