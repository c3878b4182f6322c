"""HTTP/1.1 over open TLS connections. The standard library has no client that works with asyncio."""

import asyncio
import socket
import ssl
import struct
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import quote

from keel_client.response import Response

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
FAILURES = (OSError, EOFError, ValueError, asyncio.LimitOverrunError)
# With one host. Hundreds at once would all finish late, and the host would seem silent.
MOST_HANDSHAKES = 16
NO_LINGER = struct.pack("ii", 1, 0)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and 0 < int(port) < 65536):
        raise ValueError(f"{address!r} is not IP:PORT")
    return host.strip("[]"), int(port)


@dataclass(frozen=True)
class Message:
    method: str
    target: str
    body: bytes
    vm_id: str | None = None  # No other VM of the target's name may run it.
    client: str | None = None  # Whose numbers a question for the VM's id is about.
    awaits: Callable[[], str] | None = None  # Gives the header anew for each attempt.

    def encode(self, address: str) -> bytes:
        head = f"{self.method} {self.target} HTTP/1.1\r\nHost: {address}\r\nContent-Length: {len(self.body)}"
        if self.vm_id:
            head += f"\r\nKeel-Vm-Id: {self.vm_id}"
        if self.client is not None:
            head += f"\r\nKeel-Client: {quote(self.client, safe='')}"
        if self.awaits:
            head += f"\r\nKeel-Awaits: {self.awaits()}"
        return b"%b\r\n\r\n%b" % (head.encode(), self.body)


@dataclass
class Attempt:
    address: str
    sent: bool = False


async def read_response(reader: asyncio.StreamReader) -> Response:
    status, _, head = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
    response = Response(int(status[9:12]), head)
    if (length := response.header("content-length")) is not None:
        response.body = await reader.readexactly(int(length))
    elif response.header("transfer-encoding") == "chunked":
        pieces: list[bytes] = []
        while not pieces or pieces[-1]:
            pieces.append((await reader.readexactly(int(await reader.readline(), 16) + 2))[:-2])
        response.body = b"".join(pieces)
    elif response.status != 204:
        raise ValueError("the answer has no length")
    return response


def reset(writer: asyncio.StreamWriter) -> None:
    """After an orderly close the kernel would go on sending the request, until a dead link returns."""
    with suppress(OSError, AttributeError):  # It may be closed already.
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, NO_LINGER)
    writer.transport.abort()


class Connections:
    """A connection carries one request at a time. For the event loop's thread."""

    def __init__(self, tls: ssl.SSLContext) -> None:
        self.tls = tls
        self.idle: defaultdict[str, list[Connection]] = defaultdict(list)
        self.handshakes = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MOST_HANDSHAKES))

    async def ask(self, attempt: Attempt, message: Message) -> Response | Exception:
        """Returns a failure, so that an attempt which nobody awaits any more leaves no warning."""
        writer = None
        try:
            reader, writer = self.reuse(attempt.address) or await self.connect(attempt.address)
            attempt.sent = True
            writer.write(message.encode(attempt.address))
            result = await read_response(reader)
            if result.header("connection") != "close":
                self.idle[attempt.address].append((reader, writer))
                writer = None
            return result
        except FAILURES as failure:
            return failure
        finally:
            if writer:
                reset(writer)

    async def connect(self, address: str) -> Connection:
        async with self.handshakes[address]:
            return self.reuse(address) or await asyncio.open_connection(*split_address(address), ssl=self.tls)

    def reuse(self, address: str) -> Connection | None:
        while self.idle[address]:
            reader, writer = self.idle[address].pop()
            if not (reader.at_eof() or reader.exception()):
                return reader, writer
            writer.transport.abort()
        return None

    def drop(self, address: str) -> None:
        for _, writer in self.idle.pop(address, []):
            writer.transport.abort()

    def close(self) -> None:
        for address in list(self.idle):
            self.drop(address)
