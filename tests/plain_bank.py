"""Someone else's bank: only the required calls of docs/guide/bank-protocol.md, and no settled outcomes."""

import base64
import json
import ssl
import threading
import time
from collections import defaultdict
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import wait_for


@dataclass
class Stream:
    token: tuple = (0, 0)
    last: int = 0
    outcomes: list = field(default_factory=list)


class PlainBank:
    def __init__(self):
        self.lock = threading.Lock()
        self.streams = defaultdict(Stream)
        self.values = {}  # In base64, as are the keys.
        self.decided = []  # Keys, as text.
        self.calls = []  # When each came, and its verb.
        self.refusal = None  # A status and headers for every `send`.
        self.notices = []  # The body of each notice of revocations.
        self.notice_status = 404

    def store(self, key, value):
        self.values[base64.b64encode(key).decode()] = base64.b64encode(value).decode()

    def answer(self, name, verb, body):
        self.calls.append((time.monotonic(), verb))
        stream, token = self.streams[name], (body["generation"], body["attempt"])
        if token < stream.token:
            return 409, {}, {"error": "fenced", "message": ""}
        if verb == "open":
            stream.token = token
            return 200, {}, {"last_applied": stream.last, "outcomes": stream.outcomes}
        if self.refusal:
            return *self.refusal, {}
        if token > stream.token or body["first"] != stream.last + 1:
            return 409, {}, {"error": "conflict", "message": ""}
        outcomes = [self.decide(stream, request) for request in body["requests"]]
        stream.outcomes = [one for one in stream.outcomes if one["number"] > body["settled"]] + outcomes
        return 200, {}, {"outcomes": outcomes}

    def decide(self, stream, request):
        stream.last += 1
        self.decided.append(base64.b64decode(request["key"]).decode())
        held = self.values.get(request["key"])
        if held != request.get("expected"):
            return {"number": stream.last, "swapped": False, "found": held}
        self.values[request["key"]] = request["value"]
        return {"number": stream.last, "swapped": True}


@contextmanager
def plain_bank(cluster):
    """Takes the place of the cluster's own bank, which must not have been used."""
    bank, folder = PlainBank(), cluster.directory / "servers/bank"
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self):
            with suppress(OSError):
                super().handle()

        def log_message(self, *_):
            pass

        def reply(self, status, headers, body):
            text = json.dumps(body).encode()
            self.send_response(status)
            for name, value in (headers | {"Content-Length": len(text)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(text)

        def do_GET(self):
            self.reply(200 if self.path == "/v1/ping" else 404, {}, {})

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.path == "/v1/revocations":
                bank.notices.append(body)
                return self.reply(bank.notice_status, {}, {})
            with bank.lock:
                answer = bank.answer(*self.path.split("/")[3:], json.loads(body))
            self.reply(*answer)

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    def listen():
        host, port = cluster.servers["bank"]["address"].split(":")
        with suppress(OSError):
            return Server((host, int(port)), Handler)

    cluster.dev("kill", "bank", only_daemon=True)
    with wait_for(listen, "the bank's port") as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield bank
        finally:
            server.shutdown()
