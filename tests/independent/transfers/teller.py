"""The twin of teller.go, with urllib. No other VM calls it, and SIGTERM ends it at once."""

import itertools
import json
import os
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

numbers = itertools.count(1)


def book(kind: str, **fields: object) -> None:
    with open("/book", "ab", buffering=0) as file:
        file.write(json.dumps({"kind": kind, **fields}).encode() + b"\n")


def post(request: Request, patience: float) -> tuple[int, str, str]:
    try:
        response = urlopen(request, timeout=patience)
    except HTTPError as error:
        response = error
    with response:
        return response.status, response.headers.get("Keel-Error", ""), response.read().decode().strip()


def pay(order: dict[str, Any], leg: int, run: str) -> bool:
    reference, (outlet, *rest) = f"{order['reference']}.{leg}", order["legs"][leg].split(">")
    path = f"/{outlet}/pay/{reference}"
    body = json.dumps(order | {"request": reference, "reference": reference, "legs": rest})
    if outlet == "default":
        path, body = "/default", f"number={next(numbers)}&key={reference}&value={run}"
    headers = {"Idempotency-Key": reference, "X-Request-Id": run}
    request = Request(os.environ["KEEL_OUTLET_URL"] + path, body.encode(), headers)
    patience, failures = order["patience_ms"] / 1000, 0
    while True:
        try:
            status, error, text = post(request, patience)
        except (OSError, HTTPException):
            patience *= 2
            continue
        book("told", run=run, reference=reference, status=status, error=error, text=text)
        failures += status >= 500
        if failures == 2 or status < 500 and status != 429:
            return status < 500


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if order["reference"] == "crash":
            os._exit(1)
        run = os.urandom(8).hex()
        book("began", run=run, reference=order["reference"], text=order["request"])
        status = 200 if all([pay(order, leg, run) for leg in range(len(order["legs"]))]) else 500
        book("answered", run=run, reference=order["reference"], status=status)
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(run)))
        self.end_headers()
        self.wfile.write(run.encode())


class Server(ThreadingHTTPServer):
    request_queue_size = 128


if __name__ == "__main__":
    book("started")
    Server(("", 8080), Handler).serve_forever()
