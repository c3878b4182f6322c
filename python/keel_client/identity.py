"""What a sender must learn from the cluster before it numbers a request.

A VM that is created anew remembers no request, so it must not get its namesake's. And this machine's clock
says nothing sure of which numbers are used, or of how old a request is.
"""

import asyncio
import time

from keel_client.connections import Message
from keel_client.delivery import Delivery
from keel_client.errors import Unavailable
from keel_client.hosts import Hosts, Trail

FRESH_S = 0.5  # After so long without a reply, the VM may have been replaced.


class Identity:
    """For the event loop's thread."""

    def __init__(self, hosts: Hosts, trail: Trail, vm_target: str, client: str, patience: float) -> None:
        self.hosts = hosts
        self.trail = trail
        self.question = Message("GET", f"{vm_target}/id", b"", client=client)
        self.patience = patience
        self.asking = asyncio.Lock()
        self.good_until = 0.0
        self.vm_id = ""
        self.floor = self.last_number = 0  # The client's.
        self.clock_lead_ns: int | None = None  # Of the cluster's clock, over this machine's monotonic one.

    async def learn(self, deadline: float) -> str:
        """Returns the id of the VM that has the name."""
        if time.monotonic() < self.good_until:
            return self.vm_id
        try:
            async with asyncio.timeout(deadline - time.monotonic() if self.asking.locked() else None):
                await self.asking.acquire()
        except TimeoutError:
            raise Unavailable("no host answered in time") from None
        try:
            if time.monotonic() >= self.good_until:
                asking = Delivery(self.hosts, Trail(self.trail.primary), self.question, self.patience)
                answer = (await asking.run(deadline)).json()
                self.vm_id = str(answer["id"])
                self.floor, self.last_number = answer.get("floor", 0), answer.get("last_number", 0)
                if "time_ns" in answer:
                    self.clock_lead_ns = answer["time_ns"] - time.monotonic_ns()
                self.good_until = time.monotonic() + FRESH_S
            return self.vm_id
        finally:
            self.asking.release()

    def cluster_time_ns(self) -> int | None:
        return None if self.clock_lead_ns is None else time.monotonic_ns() + self.clock_lead_ns

    def confirm(self, vm_id: str | None) -> None:
        """A request for this VM has been answered. An imported copy does that too, so a lapse stays."""
        if vm_id == self.vm_id and (now := time.monotonic()) < self.good_until:
            self.good_until = now + FRESH_S

    def doubt(self, vm_id: str | None) -> None:
        if vm_id == self.vm_id:
            self.good_until = 0
