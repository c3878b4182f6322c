"""Prints each step of a transfer as it is made, in a response with no length. It is `between-requests`.

It exits with 0 at SIGTERM and at /exit, whatever its other threads are doing.
"""

import itertools
import os
import signal
import sys
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlencode
from urllib.request import urlopen

numbers = itertools.count()


def pay(transfer, leg):
    form = {"number": next(numbers), "key": f"{transfer}.{leg}.{uuid.uuid4().hex}", "value": leg}
    with urlopen(os.environ["KEEL_OUTLET_URL"], urlencode(form).encode()) as response:
        response.read()


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        if self.path == "/exit":
            os._exit(0)
        transfer, pause_ms = self.rfile.read(int(self.headers["Content-Length"])).decode().split()
        self.send_response(200)
        self.end_headers()
        pay(transfer, "debit")
        self.wfile.write(b"debited\n")
        time.sleep(int(pause_ms) / 1000)
        pay(transfer, "credit")
        self.wfile.write(b"done\n")

    def log_message(self, *_):
        pass


signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
ThreadingHTTPServer(("127.0.0.1", 8080), Handler).serve_forever()
