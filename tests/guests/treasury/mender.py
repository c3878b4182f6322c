"""Finishes the transfers that the owed list shows half made, and then serves. It reconciles."""

import http.client
import itertools
import os
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

OUTLET = urlsplit(os.environ["KEEL_OUTLET_URL"])
numbers = itertools.count()


def ask(method, query="", body=None):
    connection = http.client.HTTPConnection(OUTLET.netloc)
    connection.request(method, OUTLET.path + query, body)
    text = connection.getresponse().read().decode()
    connection.close()
    return text


def pay(transfer, leg):
    key = f"{transfer}.{leg}.{uuid.uuid4().hex}"
    ask("POST", body=urlencode({"number": next(numbers), "key": key, "value": leg}))


def reconcile():
    while entries := [dict(parse_qsl(line)) for line in ask("GET", "?owed").splitlines()]:
        legs = {tuple(entry["key"].split(".")[:2]) for entry in entries if "key" in entry}
        for transfer, _ in legs:
            if (transfer, "credit") not in legs:
                pay(transfer, "credit")
        ask("POST", f"?acknowledge={entries[-1]['id']}")


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        if self.path == "/exit":
            os._exit(1)
        for order in self.rfile.read(int(self.headers["Content-Length"])).decode().splitlines():
            transfer, pause_ms = order.split()
            pay(transfer, "debit")
            time.sleep(int(pause_ms) / 1000)
            pay(transfer, "credit")
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"done\n")

    def log_message(self, *_):
        pass


server = ThreadingHTTPServer(("127.0.0.1", 8080), Handler)
reconcile()
server.serve_forever()
