"""What a client has learnt about whom to ask. For the event loop's thread."""

import asyncio
import time
from collections.abc import Collection

from keel_client.connections import Connections
from keel_client.profile import Profile

SUSPICION_S = 5  # For so long, a host that was silent is not asked first even if it is a primary.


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
        self.news = asyncio.get_running_loop().create_future()  # Done when another host is heard from.

    def hear(self, address: str) -> None:
        if address != self.heard_from:
            self.news.set_result(None)
            self.news = asyncio.get_running_loop().create_future()
        self.heard_from, self.heard_at[address] = address, time.monotonic()
