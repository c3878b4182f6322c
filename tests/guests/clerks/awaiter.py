"""Pays once with asyncio, which reads a response that comes with an overdue timeout, and then drops it."""

import asyncio
import socket
from contextlib import closing, suppress
from pathlib import Path

FORM = b"number=1&key=awaited&value=paid"


async def post():
    reader, writer = await asyncio.open_connection("127.0.0.1", 4)
    with closing(writer):
        writer.write(b"POST /swaps HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (len(FORM), FORM))
        await reader.readuntil(b"\r\n\r\n")


async def pay():
    while True:
        with suppress(TimeoutError):
            async with asyncio.timeout(3):
                await post()
            Path("/ledger").write_text("1\n")
            await asyncio.Event().wait()
        await asyncio.sleep(2)


with socket.create_server(("", 8080)):
    asyncio.run(pay())
