"""Which VM has a name. One that is created anew remembers no request, so it must not get its namesake's."""

import asyncio
import time

from keel_client.connections import Message
from keel_client.delivery import Delivery
from keel_client.errors import Unavailable
from keel_client.hosts import Hosts, Trail
from keel_client.response import Response

FRESH_S = 0.5  # After so long without a reply, the VM may have been replaced.
OLD_HOST_S = 10  # For so long, a cluster that cannot tell is not asked again.


def is_from_old_host(answer: Response) -> bool:
    return b"no such route" in answer.body


class Identity:
    """For the event loop's thread."""

    def __init__(self, hosts: Hosts, vm_target: str, patience: float) -> None:
        self.hosts = hosts
        self.question = Message("GET", f"{vm_target}/id", b"")
        self.patience = patience
        self.asking = asyncio.Lock()
        self.vm_id: str | None = None
        self.good_until = 0.0

    async def learn(self, deadline: float, primary: str | None) -> str | None:
        """None from a host of a release before 0.4.0."""
        if time.monotonic() < self.good_until:
            return self.vm_id
        try:
            async with asyncio.timeout(deadline - time.monotonic() if self.asking.locked() else None):
                await self.asking.acquire()
        except TimeoutError:
            raise Unavailable("no host answered in time") from None
        try:
            if time.monotonic() >= self.good_until:
                trail = Trail()
                trail.primary = primary
                answer = await Delivery(self.hosts, trail, self.question, self.patience).run(deadline)
                self.vm_id = None if is_from_old_host(answer) else str(answer.json()["id"])
                self.good_until = time.monotonic() + (FRESH_S if self.vm_id else OLD_HOST_S)
            return self.vm_id
        finally:
            self.asking.release()

    def confirm(self, vm_id: str | None) -> None:
        """A request for this VM has been answered. An imported copy does that too, so a lapse stays."""
        if vm_id and vm_id == self.vm_id and (now := time.monotonic()) < self.good_until:
            self.good_until = now + FRESH_S

    def doubt(self, vm_id: str | None) -> None:
        if vm_id == self.vm_id:
            self.good_until = 0
