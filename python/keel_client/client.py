"""The way in: a cluster, as one certificate sees it."""

import asyncio
import math
import random
import re
import secrets
import time
from typing import Self
from urllib.parse import parse_qs, unquote

from keel_client.awaited import Awaited
from keel_client.connections import Message
from keel_client.delivery import Delivery
from keel_client.errors import Invalid
from keel_client.hosts import Hosts, Trail
from keel_client.identity import FRESH_S
from keel_client.inbox import TIMEOUT_S, Inbox, as_bytes
from keel_client.journal import Journal
from keel_client.profile import FilePath, Profile
from keel_client.response import Response
from keel_client.worker import Worker

MOST_IN_FLIGHT = 256  # Each takes a connection, and up to three while hosts are silent.
CLOSE_WATCH_S = 3  # A host drops a change once its caller has been out of reach for so long.


class Client:
    """Safe from any thread. It has a thread of its own, until it is closed."""

    def __init__(self, profile: Profile | FilePath | None = None) -> None:
        """A Profile's hosts are asked in their order. A file's are shuffled, to spread clients out."""
        if not isinstance(profile, Profile):
            profile = Profile.load(profile)
            random.shuffle(profile.addresses)
        if not profile.addresses:
            raise Invalid("the profile lists no host")
        self._hosts = Hosts(profile)
        self._journals: list[Journal] = []
        self._lists = set[Awaited]()  # Those that have something to tell.
        # By target, with the time of its last reply. To ask is slow while the lease store is down.
        self._vm_ids: dict[str, tuple[str | None, float]] = {}
        self._worker = Worker()

    def inbox(self, vm: str, client: str, *, journal: FilePath | None = None, in_flight: int = 64,
              patience: float = 0.1, follow_primary: bool = True) -> Inbox:
        """`client` names the sender to the VM: give each process its own, and keep it through restarts.

        Another host is asked as well after `patience` seconds of silence.
        """
        if not 1 <= in_flight <= MOST_IN_FLIGHT or patience <= 0:
            raise Invalid(f"in_flight must be from 1 to {MOST_IN_FLIGHT}, and patience above 0")

        async def make() -> Inbox:
            opened = None if journal is None else Journal(journal, vm, client)
            self._journals += [opened] if opened else []
            return Inbox(self._worker, self._hosts, self._lists, vm, client, opened, in_flight, patience,
                         follow_primary)
        return self._worker.run(make)

    def call(self, method: str, target: str, body: bytes | str = b"", *, timeout: float = TIMEOUT_S,
             patience: float = 2, repeat: bool = True, vm_id: str | None = None) -> Response:
        """Any route of the HTTP API. The response's `check` and `json` turn a failure into an error.

        Without `repeat` it makes one attempt, as it always does for a restart with no `request` parameter.
        If a change is answered after an attempt at it went unanswered, it returns 3 s later.
        A request to an inbox is only for the VM with `vm_id`: by default the present one, and if empty, any.
        """
        if not re.fullmatch("[0-9a-f]*", vm_id or ""):
            raise Invalid(f"{vm_id!r} is no VM's id")
        if not re.fullmatch("GET|PUT|POST|DELETE", method) or not re.fullmatch("/[!-~]*", target):
            raise Invalid(f"{method!r} {target!r} is no request: percent-encode the target")
        path, _, query = target.partition("?")
        if re.fullmatch("/v1/vms/[^/]*/restart/?", unquote(path)):
            repeat = repeat and "request" in parse_qs(query)
        is_copy = method != "GET" and re.fullmatch("/v1/vms/[^/]*/(file|archive)/?", unquote(path))
        if is_copy and "request" not in parse_qs(query):  # Each host would draw another.
            target = f"{path}?{query}{'&' if query else ''}request=keel-drawn-{secrets.token_hex(8)}"
        content, deadline = as_bytes(body), time.monotonic() + timeout

        def deliver(message: Message, even_in_doubt: bool = True) -> Response:
            wait = patience if repeat and even_in_doubt else math.inf
            return self._worker.run(
                lambda: Delivery(self._hosts, Trail(), message, wait).run(deadline, repeat, even_in_doubt))

        is_request = method == "PUT" and re.match("/v1/vms/[^/]*/inbox/", unquote(path)) is not None
        vm = "/".join(path.split("/")[:4])
        is_for_present_vm = is_request and repeat and vm_id is None
        known, replied_at = self._vm_ids.get(vm, (None, -math.inf))
        if is_for_present_vm and time.monotonic() < replied_at + FRESH_S:
            vm_id = known
        elif is_for_present_vm:
            answer = deliver(Message("GET", f"{vm}/id", b""))
            if answer.status != 200:
                return answer
            vm_id = str(answer.json()["id"])
        # The cluster would choose again, and move the VM twice.
        moves_anywhere = method == "POST" and "to" not in parse_qs(query) and re.fullmatch(
            "/v1/vms/[^/]*/move/?", unquote(path))
        if moves_anywhere and repeat:
            deliver(Message("GET", "/healthz", b""))  # So that a silent host is not the one that is asked.
        response = deliver(Message(method, target, content, vm_id), even_in_doubt=not moves_anywhere)
        if is_for_present_vm and response.status == 404:
            self._vm_ids.pop(vm, None)
            if response.is_from_other_vm() and not response.in_doubt:
                answer = deliver(Message("GET", f"{vm}/id", b""))
                if answer.status != 200:
                    return answer
                vm_id = str(answer.json()["id"])
                response = deliver(Message(method, target, content, vm_id))
        if is_for_present_vm and vm_id and response.status == 200:
            self._vm_ids[vm] = vm_id, time.monotonic()
        response.numbered = is_request
        if response.in_doubt and not is_request:
            # A host that still has the change may make it until then, which must not be after the next one.
            time.sleep(CLOSE_WATCH_S)
        return response

    def close(self) -> None:
        """Requests still in flight end with `OutcomeUnknown`, and those never sent with `Unavailable`."""
        async def clean_up() -> None:
            await asyncio.gather(*(awaited.take_leave() for awaited in self._lists))
            self._hosts.connections.close()
            for journal in self._journals:
                journal.close()
        self._worker.close(clean_up)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
