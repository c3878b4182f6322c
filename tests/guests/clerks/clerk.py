"""tests/test_clerks.py says what the clerks do."""

import itertools
import os
import signal
import sys
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

numbers = itertools.count(1)
ledger = open("/ledger", "ab", buffering=0)
resting = threading.Event()


def pay(key):
    form = urlencode({"number": next(numbers), "key": key, "value": "paid"}).encode()
    while True:
        with suppress(OSError), urlopen(os.environ["KEEL_OUTLET_URL"], form, timeout=0.1) as response:
            return ledger.write(f"{key} {response.status}\n".encode())
        time.sleep(0.05)


def work():
    while not resting.wait(0.02):
        pay(f"python-{time.time_ns()}")


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        path, _, query = self.path.partition("?")
        if path == "/crash":
            os.kill(os.getpid(), signal.SIGKILL)
        if path == "/pay":
            pay(query)
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(Path("/ledger").read_bytes() if path == "/ledger" else b"")


if os.environ["MANNER"] == "graceful":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
for _ in range(0 if os.environ["MANNER"] == "idle" else 3):
    threading.Thread(target=work).start()
server = ThreadingHTTPServer(("", 8080), Handler)
server.daemon_threads = False
try:
    server.serve_forever()
finally:
    resting.set()
