"""Impatient clients. They send a request to several hosts at once, and keep every answer, however late."""

import asyncio
import random
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from independent.record import Try

CLIENTS_PER_VM = 4
PAUSE_S = 0.03
PATIENCE_S = 0.2  # Before another host is asked as well.
GIVE_UP_S = 20  # On one connection; a host holds a request for 15 s.
MOST_AT_ONCE = 12
# Each takes this thread about 10 ms, so all the tries that wait for a host would stall it as that returns.
HANDSHAKES_AT_ONCE = 4  # With one host.
FINISH_S = 20
NOT_FINAL = (0, 429, 503, 504)

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Clients:
    def __init__(self, addresses: dict[str, str], tls: ssl.SSLContext, vms: list[str], seed: int) -> None:
        self.addresses = addresses
        self.hosts = list(addresses)
        self.tls = tls
        self.vms = vms
        self.random = random.Random(seed)
        self.tries: list[Try] = []
        self.served = dict.fromkeys(vms, 0.0)  # When the latest request to be answered was first sent.
        self.idle: dict[str, list[Connection]] = defaultdict(list)
        self.handshakes = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(HANDSHAKES_AT_ONCE))
        self.tasks: set[asyncio.Task[Try]] = set()
        self.stop_at = float("inf")
        self.pause_s = PAUSE_S

    @contextmanager
    def running(self) -> Iterator[None]:
        """Afterwards each request has had its answer, unless the cluster is stuck."""
        thread = threading.Thread(target=lambda: asyncio.run(self.run_all()))
        thread.start()
        try:
            yield
        finally:
            self.stop_at = time.time()
            thread.join()

    @contextmanager
    def rushing(self) -> Iterator[None]:
        self.pause_s = PAUSE_S / 30
        try:
            yield
        finally:
            self.pause_s = PAUSE_S

    @contextmanager
    def also_asking(self, server: str, address: str) -> Iterator[None]:
        self.addresses[server] = address
        self.hosts = [*self.hosts, server]
        try:
            yield
        finally:
            self.hosts = self.hosts[:-1]

    async def run_all(self) -> None:
        await asyncio.gather(*(self.run_one(vm, f"{vm}-{index}")
                               for vm in self.vms for index in range(CLIENTS_PER_VM)))
        for connections in self.idle.values():
            for _, writer in connections:
                writer.transport.abort()

    async def run_one(self, vm: str, client: str) -> None:
        bodies: list[bytes] = []
        while time.time() < self.stop_at:
            bodies.append(self.new_body())
            began = time.time()
            # Now and then two different bodies race for one number.
            rivals = [bodies[-1]] + [self.new_body()] * (self.random.random() < 0.03)
            await asyncio.gather(*(self.insist(vm, client, len(bodies), body) for body in rivals))
            self.served[vm] = max(self.served[vm], began)
            if self.random.random() < 0.2:
                number = max(1, len(bodies) - int(self.random.paretovariate(0.5)) + 1)
                self.start(vm, client, number, bodies[number - 1], self.random.choice(self.hosts))
            await asyncio.sleep(self.random.expovariate(1 / self.pause_s))

    def new_body(self) -> bytes:
        size = self.random.choices([8, 1000, 65532], [90, 9, 1])[0]
        return self.random.choice([b"swap", b"swap", b"note"]) + self.random.randbytes(size)

    async def insist(self, vm: str, client: str, number: int, body: bytes) -> None:
        hosts = sorted(self.hosts, key=lambda _: self.random.random())
        pending: list[asyncio.Task[Try]] = []
        at_once = self.random.choice([1, 1, 2, 3])
        while time.time() < self.stop_at + FINISH_S:
            for _ in range(at_once):
                hosts.append(hosts.pop(0))
                pending.append(self.start(vm, client, number, body, hosts[0]))
            at_once = 1
            await asyncio.wait(pending, timeout=PATIENCE_S, return_when=asyncio.FIRST_COMPLETED)
            if any(task.done() and task.result().status not in NOT_FINAL for task in pending):
                return
            pending = [task for task in pending if not task.done()]
            if len(pending) >= MOST_AT_ONCE:
                pending.pop(1).cancel()
            await asyncio.sleep(0.01)

    def start(self, vm: str, client: str, number: int, body: bytes, host: str) -> asyncio.Task[Try]:
        self.tries.append(Try(vm, client, number, body, host, time.time()))
        task = asyncio.create_task(self.attempt(self.tries[-1]))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def attempt(self, one: Try) -> Try:
        idle = self.idle[one.host]
        connection = idle.pop() if idle else None
        try:
            async with asyncio.timeout(GIVE_UP_S):
                if connection is None:
                    address, port = self.addresses[one.host].split(":")
                    async with self.handshakes[one.host]:
                        connection = await asyncio.open_connection(address, int(port), ssl=self.tls)
                await exchange(connection, one)
            idle.append(connection)
        except (OSError, EOFError):
            # The rest date from before the same fault.
            while idle:
                idle.pop()[1].transport.abort()
        finally:
            if connection and not one.status:
                connection[1].transport.abort()
        return one


async def exchange(connection: Connection, one: Try) -> None:
    reader, writer = connection
    writer.write(f"PUT /v1/vms/{one.vm}/inbox/{one.client}/{one.number} HTTP/1.1\r\nHost: keel\r\n"
                 f"Content-Length: {len(one.body)}\r\n\r\n".encode() + one.body)
    head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
    reply = await reader.readexactly(int(head.partition("content-length:")[2].split()[0]))
    one.answered, one.status, one.reply = time.time(), int(head.split()[1]), reply.decode()
