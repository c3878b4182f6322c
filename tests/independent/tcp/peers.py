"""The two ends outside the guest. Neither ever reconnects or repeats itself."""

import hashlib
import itertools
import random
import secrets
import socket
import threading
import time
from contextlib import suppress

from independent.payments.faults import PATIENCE_S
from independent.tcp.record import Order, Payment, Record


def digest_of(filling: str) -> str:
    return hashlib.sha256(filling.encode()).hexdigest()


class Bank:
    """It pays every line that it reads."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.connections = itertools.count()
        self.open: set[int] = set()

    def serve(self, server: socket.socket) -> None:
        def accept() -> None:
            with suppress(OSError):
                while True:
                    threading.Thread(target=self.pay, args=[server.accept()[0]], daemon=True).start()
        threading.Thread(target=accept, daemon=True).start()

    def pay(self, connection: socket.socket) -> None:
        place = next(self.connections)
        self.open.add(place)
        try:
            with connection, connection.makefile() as lines:
                for line in lines:
                    step, mark, client, number, filling = line.split()
                    receipt = secrets.token_hex(8)
                    self.record.payments.append(
                        Payment(place, client, int(number), digest_of(filling), int(step), mark, receipt))
                    connection.sendall(f"{receipt}\n".encode())
        except (OSError, ValueError) as error:
            self.record.breaks.append(f"the bank's connection {place}: {error!r}")
        self.open.remove(place)


class Client:
    """It sends bursts of orders, so that a fault finds bytes in every buffer on the way."""

    def __init__(self, vm: str, name: str, connection: socket.socket, seed: int, record: Record) -> None:
        self.vm, self.name, self.connection, self.record = vm, name, connection, record
        self.random = random.Random(f"{seed} {name}")
        self.numbers = itertools.count(1)
        self.served = 0.0  # When its latest answered burst began.
        self.longest_wait = 0.0
        self.stopping = False
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self) -> None:
        try:
            with self.connection, self.connection.makefile() as answers:
                while not self.stopping:
                    began = last = time.time()
                    for number, filling in self.send_burst():
                        answer = answers.readline().strip()
                        self.record.orders.append(
                            Order(self.vm, self.name, number, digest_of(filling), answer))
                        self.longest_wait = max(self.longest_wait, time.time() - last)
                        last = time.time()
                    self.served = began
        except OSError as error:
            self.record.breaks.append(f"the connection of {self.name}: {error!r}")

    def send_burst(self) -> list[tuple[int, str]]:
        sizes = self.random.choices([1, 700, 20_000], k=self.random.randint(1, 8))
        burst = [(next(self.numbers), self.random.randbytes(size).hex()) for size in sizes]
        self.connection.sendall("".join(f"{self.name} {number} {text}\n" for number, text in burst).encode())
        return burst

    def take_wait(self) -> float:
        """The longest for an answer since the last call."""
        wait, self.longest_wait = self.longest_wait, 0
        return wait

    def stop(self) -> None:
        self.stopping = True
        self.thread.join(PATIENCE_S)
        if self.thread.is_alive():
            self.record.breaks.append(f"{self.name} waited for ever")
