"""Numbers one client's requests to one VM, and sends each until it is answered."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator
from concurrent.futures import Future
from contextlib import asynccontextmanager
from dataclasses import replace
from http import HTTPStatus
from urllib.parse import quote

from keel_client.awaited import Awaited
from keel_client.connections import Message
from keel_client.delivery import Delivery
from keel_client.errors import (Abandoned, Conflict, Invalid, KeelError, OutcomeUnknown, Refused, Request,
                                TooOld, Unavailable)
from keel_client.hosts import Hosts, Trail
from keel_client.identity import Identity
from keel_client.journal import Journal
from keel_client.response import VM_REPLACED, Response, considering
from keel_client.worker import Worker

TIMEOUT_S = 60.0
CLOCK_TIMEOUT_S = 5.0
LAST_NUMBER = 2**63 - 2**40  # SQLite's limit, less room to go on. A higher one was somebody's slip.
LONGEST_LEAP = 2**32
FINAL_ERRORS = {error.__name__: error for error in (Abandoned, Conflict, TooOld)}


def as_bytes(body: bytes | str) -> bytes:
    return body.encode() if isinstance(body, str) else memoryview(body).tobytes()


class Inbox:
    """Made by `Client.inbox`. Safe from any thread."""

    def __init__(self, worker: Worker, hosts: Hosts, lists: set[Awaited], vm: str, client: str,
                 journal: Journal | None, in_flight: int, patience: float, follow_primary: bool) -> None:
        self._worker = worker
        self._hosts = hosts
        self._lists = lists
        self._vm = vm
        self._client = client
        vm_target = f"/v1/vms/{quote(vm, safe='')}"
        self._prefix = f"{vm_target}/inbox/{quote(client, safe='')}/"
        self._journal = journal
        self._patience = patience
        self._follow_primary = follow_primary
        self._trail = Trail()
        self._identity = Identity(hosts, self._trail, vm_target, client, patience)
        self._awaited = Awaited(hosts, self._trail, self._identity.question, patience,
                                journal.write if journal else None, lists)
        self._room = asyncio.Semaphore(in_flight)
        self._keys_in_flight: dict[str, asyncio.Event] = {}
        self._last_number = journal.last_number() if journal else 0

    def send(self, body: bytes | str, *, key: str | None = None, timeout: float = TIMEOUT_S) -> bytes:
        """The guest's reply. With a journal, `key` names the request, which then runs once for good."""
        return self._start(self._unnumbered(body, key), timeout, to_wait=True).result()

    def submit(self, body: bytes | str, *, key: str | None = None,
               timeout: float = TIMEOUT_S) -> Future[bytes]:
        """`send`, without the wait. Requests in flight together reach the guest in any order."""
        return self._start(self._unnumbered(body, key), timeout, to_wait=False)

    def resend(self, request: Request, *, timeout: float = TIMEOUT_S) -> bytes:
        """The reply to a request from `OutcomeUnknown` or `unfinished`, which runs now if it never did.

        It goes to its own VM under its own client's name, even if this inbox has others.
        """
        request = replace(request, vm=request.vm or self._vm, client=request.client or self._client)
        # Each resend would draw another number.
        if not request.number and request.key is None:
            raise self._about(request, Invalid("the request was never sent: give its body to `send`"))
        if not request.number and not (self._journal and self._is_own(request)):
            raise self._about(request, OutcomeUnknown("only its own journal knows whether this key was sent"))
        return self._start(request, timeout, to_wait=True).result()

    def unfinished(self) -> list[Request]:
        """The journal's requests that have no outcome yet, oldest first."""
        async def read() -> list[Request]:
            return self._journal.unfinished() if self._journal else []
        return self._worker.run(read)

    def forget(self, *, older_than_s: float) -> None:
        """Drops finished requests from the journal. Sending one of their keys again runs it again.

        The cluster's clock must agree that they are so old. While no host answers, nothing is dropped.
        """
        async def drop() -> None:
            if not self._journal:
                return
            asking = Delivery(self._hosts, Trail(), Message("GET", "/healthz", b""), self._patience)
            try:
                cluster_ns = (await asking.run(time.monotonic() + CLOCK_TIMEOUT_S)).json()["time_ns"]
            except KeelError:
                return
            await self._journal.forget(int(older_than_s * 1e9), time.time_ns(), cluster_ns)
        self._worker.run(drop)

    def _unnumbered(self, body: bytes | str, key: str | None) -> Request:
        if (key is None) != (self._journal is None):
            raise Invalid("an inbox with a journal needs a key for each request, and one without takes none")
        return Request(0, as_bytes(body), key, vm=self._vm, client=self._client)

    def _start(self, request: Request, timeout: float, to_wait: bool) -> Future[bytes]:
        # SQLite would fail on any other, which the journal must take for damage.
        if not isinstance(request.key, str | int | float | bytes | None):
            raise Invalid(f"a key is text, so give str(key) in place of a {type(request.key).__name__}")
        deadline = time.monotonic() + timeout
        try:
            if to_wait:
                self._worker.check_may_wait()
            run = self._run_keyed if self._journal else self._run
            if not self._is_own(request):
                run = self._run_anothers
            return self._worker.start(lambda: run(request, deadline), about=request)
        except Refused as error:
            # The journal cannot be asked from here, so any key may have been sent.
            raise self._about(request, considering(bool(request.number) or request.key is not None, error))

    def _is_own(self, request: Request) -> bool:
        suits_journal = not self._journal or request.key is not None
        return (request.vm, request.client) == (self._vm, self._client) and suits_journal

    async def _run_anothers(self, request: Request, deadline: float) -> bytes:
        assert request.vm is not None and request.client is not None
        return await Inbox(self._worker, self._hosts, self._lists, request.vm, request.client, None, 1,
                           self._patience, self._follow_primary)._run(request, deadline)

    async def _run_keyed(self, request: Request, deadline: float) -> bytes:
        assert self._journal and request.key is not None
        key = request.key
        while twin := self._keys_in_flight.get(key):
            try:
                await asyncio.wait_for(twin.wait(), deadline - time.monotonic())
            except TimeoutError:
                raise self._about(request, OutcomeUnknown(f"{key!r} is still in flight")) from None
        if found := self._journal.find(key):
            known, reply, error, message = found
            if known.body != request.body:
                raise self._about(known, Conflict(f"the key {key!r} was used for another request"))
            if reply is not None:
                return reply
            if error:
                raise self._about(known, FINAL_ERRORS[error](message))
            request = known
        self._keys_in_flight[key] = asyncio.Event()
        try:
            if request.number and not found:  # The journal has forgotten it, or is another one.
                await self._record(request)
            return await self._run(request, deadline)
        finally:
            self._keys_in_flight.pop(key).set()

    async def _run(self, request: Request, deadline: float) -> bytes:
        """One that has a number already may have been sent before."""
        sent_before = request.number != 0
        try:
            async with self._turn(deadline, sent_before):
                response = None
                while response is None:
                    request = request if sent_before else await self._number(request, deadline)
                    response = await self._deliver(request, sent_before, deadline)
            reply = response.check().body
        except asyncio.CancelledError:
            raise self._cut_short(request, OutcomeUnknown("the client was closed first")) from None
        except OutcomeUnknown as error:
            raise self._cut_short(request, error) from None
        except KeelError as error:
            if self._journal and isinstance(error, Refused):
                await self._journal.withdraw(request)
            elif isinstance(error, Conflict | TooOld):
                self._finish(request, error)
            raise self._about(request, error)
        if self._follow_primary:
            self._trail.primary = response.header("keel-primary-address")
        self._finish(request, reply)
        return reply

    async def _deliver(self, request: Request, sent_before: bool, deadline: float) -> Response | None:
        """None if it has not run, and needs a new number."""
        message = Message("PUT", f"{self._prefix}{request.number}", request.body, request.vm_id,
                          awaits=self._awaited.header)
        self._awaited.add(request.number)
        try:
            delivery = Delivery(self._hosts, self._trail, message, self._patience, sent_before)
            response = await delivery.run(deadline)
        except Exception:  # One that `close` cuts short stays awaited, for whoever resends it.
            self._awaited.remove(request.number, 0)
            raise
        self._awaited.remove(request.number, len(response.body))
        if response.status == HTTPStatus.OK and not sent_before:
            self._identity.confirm(request.vm_id)
        if response.status not in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
            return response
        self._identity.doubt(request.vm_id)
        # Then nothing has run it: another sender has taken the name's numbers past this one's.
        if response.reason() == "only_try" and not response.in_doubt:
            await self._identity.learn(deadline)
            if self._identity.floor >= request.number:
                return None
        if response.is_from_other_vm():
            if response.in_doubt:
                raise Abandoned(VM_REPLACED)
            if await self._identity.learn(deadline) != request.vm_id:
                return None
        return response

    @asynccontextmanager
    async def _turn(self, deadline: float, sent_before: bool) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                await self._room.acquire()
        except TimeoutError:
            raise considering(sent_before, Unavailable("earlier requests took until the timeout")) from None
        try:
            yield
        finally:
            self._room.release()

    async def _number(self, request: Request, deadline: float) -> Request:
        vm_id = await self._identity.learn(deadline)
        request = replace(request, number=self._next_number(), vm_id=vm_id)
        await self._record(request)
        return request

    async def _record(self, request: Request) -> None:
        self._last_number = max(self._last_number, request.number)
        if self._journal:
            await self._journal.begin(request, time.time_ns(), self._identity.cluster_time_ns())

    def _finish(self, request: Request, outcome: bytes | KeelError) -> None:
        if self._journal:
            self._journal.finish(request, outcome, time.time_ns(), self._identity.cluster_time_ns())

    def _cut_short(self, request: Request, error: OutcomeUnknown) -> KeelError:
        """One that has no number was never sent, and never will be, unless the journal has it."""
        if request.number or (self._journal and request.key is not None and self._journal.find(request.key)):
            return self._about(request, error)
        return self._about(request, Unavailable(f"the request was not sent: {error}"))

    def _next_number(self) -> int:
        """The time, so that other senders of the name can follow; or more, if they have got ahead of it."""
        floor, used, now = self._identity.floor, self._identity.last_number, time.time_ns()
        if floor > LAST_NUMBER:
            raise Invalid("this client's numbers have run out at the VM: use another name")
        used = floor if used > LAST_NUMBER else used
        if used > self._last_number and used >= now:
            # A predecessor's last requests may still be on their way, under the very next numbers.
            self._last_number = used + secrets.randbelow(LONGEST_LEAP)
        self._last_number = max(self._last_number + 1, now)
        return self._last_number

    @staticmethod
    def _about(request: Request, error: KeelError) -> KeelError:
        error.request = request
        return error
