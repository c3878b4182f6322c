"""Gets one message answered by some host.

A host that is frozen, cut off or without power says nothing, and neither does one whose guest is slow. So
a silent host is not given up: the next one is asked as well. That one holds the message until the VM has a
primary, and the first answer wins. Each attempt takes a connection, so of a VM's many waiting requests only
one at a time scouts like this. The rest follow once a host is heard from.
"""

import asyncio
import math
import random
import re
import ssl
import time
from collections.abc import Iterator

from keel_client.connections import Attempt, Message
from keel_client.errors import Forbidden, KeelError, Unavailable
from keel_client.hosts import Hosts, Trail
from keel_client.response import Response, considering

# Attempts at one message. A further one replaces the newest, since on a slow line the others are further on.
MOST_OPEN = 3
QUICK_SCOUTS = 5  # Once this many have met silence, it is probably the guest that is slow.
SLOW_FACTOR = 4
LONGEST_BACKOFF_S = 0.2
BUSY, UNAVAILABLE, UNKNOWN = 429, 503, 504


def backoff(failures: int) -> float:
    return min(LONGEST_BACKOFF_S, 0.005 * failures) * random.uniform(0.5, 1)


def is_distrust(failure: Exception) -> bool:
    """Either side refused the other's certificate, so no request was read."""
    return isinstance(failure, ssl.SSLError) and bool(re.search("CERTIFICATE|UNKNOWN_CA", str(failure)))


class Delivery:
    """`in_doubt` is whether an attempt that is no longer open may have taken effect.

    An attempt that lost the race is reset, since a host that wakes would carry a change out after whatever
    its caller has done since.
    """

    def __init__(self, hosts: Hosts, trail: Trail, message: Message, patience: float,
                 in_doubt: bool = False) -> None:
        self.hosts = hosts
        self.trail = trail
        self.message = message
        self.patience = patience
        self.in_doubt = in_doubt
        self.open: dict[asyncio.Future[Response | Exception], Attempt] = {}
        self.started_at = time.monotonic()
        self.asked_at = 0.0
        self.retry_at = 0.0
        self.scouts = 0
        self.failures = 0
        self.distrusted: set[str] = set()
        self.problem: KeelError | None = None

    async def run(self, deadline: float, repeat: bool = True, even_in_doubt: bool = True) -> Response:
        """The first answer that is final. Without `even_in_doubt`, only a sure failure is repeated."""
        try:
            while (now := time.monotonic()) < deadline:
                look_at = min(self.ask_if_due(now), deadline)
                for attempt, result in await self.results(look_at - now):
                    if isinstance(result, Response) and not (
                            repeat and result.status in (BUSY, UNAVAILABLE, UNKNOWN)):
                        return self.accept(attempt, result)
                    self.retry_at = time.monotonic() + self.note_failure(attempt, result)
                    # An attempt that the deadline cuts off would turn a sure refusal into a doubt.
                    refused = isinstance(result, Response) and result.status == BUSY and not self.doubt()
                    if refused and deadline - self.retry_at < LONGEST_BACKOFF_S:
                        self.retry_at = math.inf
                    may_repeat = repeat and (even_in_doubt or not self.in_doubt)
                    if not may_repeat or self.distrusted.issuperset(self.hosts.addresses):
                        deadline = 0
            for address in self.asked():
                self.hosts.suspect(address)
            raise considering(self.doubt(), self.problem or Unavailable("no host answered in time"))
        finally:
            for asking in self.open:
                asking.cancel()

    def asked(self) -> list[str]:
        return [attempt.address for attempt in self.open.values()]

    def doubt(self) -> bool:
        return self.message.method != "GET" and (self.in_doubt or any(a.sent for a in self.open.values()))

    def ask_if_due(self, now: float) -> float:
        """Returns when to look again."""
        trail, asked = self.trail, self.asked()
        primary = self.hosts.if_trusted(trail.primary)
        if now >= self.retry_at:
            self.ask(self.hosts.best(primary, asked), now)
        elif not asked:
            return self.retry_at
        elif now < (due := self.silent_at(asked)):
            return min(due, self.retry_at)
        elif trail.heard_at.get(trail.heard_from, 0) > self.asked_at and (
                not {trail.heard_from, primary} & set(asked) or self.connection_may_be_dead(now)):
            self.ask(primary or trail.heard_from, now)
        elif now < (due := self.scout_at()):
            return min(due, now + self.patience, self.retry_at)
        else:
            self.scouts += 1
            trail.scouted_at = now
            address = self.hosts.best(None, asked)
            for silent in (*asked, address):  # So that the next scout goes elsewhere.
                self.hosts.suspect(silent)
            self.ask(address, now)
        return min(self.asked_at + self.patience, self.retry_at)

    def silent_at(self, asked: list[str]) -> float:
        """A host that replies to the VM's other requests is only loaded, and repeats would add to that."""
        heard_at = max(self.asked_at, *(self.trail.heard_at.get(address, 0) for address in asked))
        return min(heard_at + self.patience, self.asked_at + SLOW_FACTOR * self.patience)

    def connection_may_be_dead(self, now: float) -> bool:
        """Though its host answers others. The guest may just be keeping this one, so the wait doubles."""
        return now - self.asked_at >= max(SLOW_FACTOR * self.patience, self.asked_at - self.started_at)

    def scout_at(self) -> float:
        own = 0 if self.scouts < QUICK_SCOUTS else self.asked_at + SLOW_FACTOR * self.patience
        return max(own, self.trail.scouted_at + self.patience)

    def ask(self, address: str, now: float) -> None:
        if len(self.open) == MOST_OPEN:
            replaced, newest = self.open.popitem()
            self.in_doubt |= newest.sent
            replaced.cancel()
        attempt = Attempt(address)
        asking = self.hosts.connections.ask(attempt, self.message)
        self.open[asyncio.create_task(asking)] = attempt
        self.asked_at, self.retry_at = now, math.inf

    async def results(self, timeout: float) -> Iterator[tuple[Attempt, Response | Exception]]:
        """Lazily, so that one which the caller does not reach still counts as open."""
        impatient = time.monotonic() >= self.asked_at + self.patience
        awaited = [*self.open, self.trail.news] if impatient or not self.open else self.open
        done, _ = await asyncio.wait(awaited, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        return ((self.open.pop(asking), asking.result()) for asking in done if asking in self.open)

    def accept(self, attempt: Attempt, response: Response) -> Response:
        self.hosts.trust(attempt.address)
        if response.status == 200:
            self.trail.hear(attempt.address)
        response.in_doubt = self.doubt()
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
            self.hosts.connections.drop(attempt.address)  # A host that restarted has lost the others too.
        self.hosts.suspect(attempt.address)
        return 0 if self.failures < len(self.hosts.addresses) else backoff(self.failures)
