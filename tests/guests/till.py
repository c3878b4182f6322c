"""A payment service whose ledger is buffered until it ends. /flaw says what is wrong with a release."""

import itertools
import os
import signal
import socket
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlencode, urlsplit

OUTLET = urlsplit(os.environ["KEEL_OUTLET_URL"])
RELEASE = "/".join([Path("/release").read_text(), os.environ["RELEASE"], os.environ["TOKEN"]])
FLAW = Path("/flaw").read_text() if Path("/flaw").exists() else ""
if FLAW == "exits" or (FLAW == "exits after its rehearsal" and Path("/flushed").exists()):
    raise SystemExit(1)
Path("/flushed").unlink(missing_ok=True)
numbers = itertools.count(1)
ledger, writing = open("/ledger", "a", buffering=1 << 20), threading.Lock()
accepted = open("/accepted", "ab", buffering=0)


def pay(payment):
    """The bank refuses a payment whose name ends in 7."""
    outlet = HTTPConnection(OUTLET.netloc)
    form = {"number": next(numbers), "key": payment, "value": RELEASE}
    outlet.request("POST", OUTLET.path, urlencode(form | ({"expected": "x"} if payment[-1] == "7" else {})))
    line = f"{payment} {outlet.getresponse().status} {RELEASE}\n"
    outlet.close()
    with writing:
        ledger.write(line)
    return line


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        status, text = 200, RELEASE
        if self.path.startswith("/pay/"):
            time.sleep(float(body or 0))
            status, text = (500, "") if FLAW == "500s" else (200, pay(self.path[5:]))
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(text.encode())


class Server(ThreadingHTTPServer):
    daemon_threads = False

    def process_request(self, request, address):
        path = request.recv(100, socket.MSG_PEEK).split()[1]
        accepted.write(path + b"\n")
        if path == b"/crash":
            with writing:
                ledger.flush()
                os._exit(1)
        serve = self.process_request_thread if "ONE_THREAD" in os.environ else super().process_request
        serve(request, address)


with Server(("", 8080), Handler) as server:
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=server.shutdown).start())
    server.serve_forever()
ledger.close()
Path("/flushed").touch()
