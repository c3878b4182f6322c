"""An HTTPS bank behind a proxy that fails before and after payments. Start it in the cluster's network."""

import json
import random
import ssl
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness.https_bank import make_certificate
from independent.transfers.record import BUSY, KEYED, Arrival

MISHAPS = ["busy", "busy", "503 before", "502 after", "504 after", "hangs up", "cuts short"]


class Bank(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, name: str, address: str, folder: Path, seed: int, arrivals: list[Arrival]) -> None:
        super().__init__((address, 0), Proxy)
        self.name, self.address, self.arrivals = name, address, arrivals
        self.random = random.Random(f"{seed} {name}")
        self.receipts: dict[str, str] = {}
        self.lock = threading.Lock()
        self.answering = threading.Event()
        self.answering.set()
        self.ca = folder / f"{name}.pem"
        make_certificate(f"IP:{address}", self.ca, folder / f"{name}.key")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.ca, folder / f"{name}.key")
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)

    def outlet(self) -> str:
        keys = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400\n' * (self.name == KEYED)
        return (f'\n[outlets.{self.name}]\nkind = "http"\nurl = "https://{self.address}:{self.server_port}"\n'
                f'ca = "{self.ca}"\ntimeout_s = 300\n{keys}')

    @contextmanager
    def serving(self) -> Iterator[None]:
        threading.Thread(target=self.serve_forever).start()
        with self:
            try:
                yield
            finally:
                self.shutdown()

    @contextmanager
    def withholding(self) -> Iterator[None]:
        """It goes on paying, and answers only afterwards."""
        self.answering.clear()
        try:
            yield
        finally:
            self.answering.set()

    def take(self, key: str, run: str, body: str) -> tuple[str, Arrival]:
        """Without keys each failure slows the outlet down, so that bank has fewer."""
        with self.lock:
            fails = self.random.random() < (0.1 if self.name == KEYED else 0.05)
            mishap = self.random.choice(MISHAPS) if fails else ""
            status = {"busy": BUSY, "503 before": 0}.get(mishap, 201)
            receipt = fresh = f"{self.random.getrandbits(64):016x}"
            if status == 201 and self.name == KEYED:
                receipt = self.receipts.setdefault(key, fresh)
            reference, paid = json.loads(body)["reference"], status == 201 and receipt == fresh
            arrival = Arrival(self.name, reference, run, paid, status, receipt, key + body)
            self.arrivals.append(arrival)
            return mishap, arrival


class Proxy(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Bank

    def handle(self) -> None:
        with suppress(OSError):  # Its host has died.
            super().handle()

    def do_POST(self) -> None:
        bank, length = self.server, int(self.headers["Content-Length"])
        if len(body := self.rfile.read(length)) < length:
            return
        key, run = self.headers["Idempotency-Key"], self.headers["X-Request-Id"]
        mishap, arrival = bank.take(key, run, body.decode())
        time.sleep(bank.random.choice([0, 0, 0.01, 0.05]))
        bank.answering.wait()
        status, text = arrival.status, arrival.receipt.rjust(bank.random.choice([0] * 19 + [100_000]))
        if mishap.startswith("5"):
            status, text = int(mishap[:3]), "the proxy failed"
        response = f"HTTP/1.1 {status} -\r\nContent-Length: {len(text)}\r\n\r\n{text}"
        if mishap in ("hangs up", "cuts short"):  # With no close_notify.
            self.close_connection = True
            response = f"HTTP/1.1 {status} -\r\n\r\n{text[:-4]}" * (mishap == "cuts short")
        self.wfile.write(response.encode())
