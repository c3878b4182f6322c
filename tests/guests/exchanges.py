"""An HTTP service that sends the bytes that it is given, in a VM or on Linux, with one thread."""

import json
import os
import select
import socket
import struct
import sys
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qsl, urlsplit

finished = []  # What each handler noted after its last write.


def send(connection, text, piece):
    for start in range(0, len(text), piece):
        connection.sendall(text[start:start + piece])


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        target = urlsplit(self.path)
        self.query = dict(parse_qsl(target.query))
        getattr(self, target.path[1:])()

    do_HEAD = do_POST

    def body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def respond(self, body):
        self.send_response_only(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def raw(self):
        send(self.connection, bytes.fromhex(self.query.get("text", "")), int(self.query.get("piece", 99999)))
        then = self.query.get("then")
        if then == "write":
            for _ in range(110):
                self.connection.sendall(bytes(10000))
        elif then == "look":
            time.sleep(0.01)
            then += " ended" if select.select([self.connection], [], [], 0)[0] else " open"
        elif then == "read":
            self.connection.recv(1)
        elif then == "poll":
            select.select([self.connection], [], [])
        elif then in ("close", "abort"):
            linger = struct.pack("ii", then == "abort", 0)
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            os.close(self.connection.detach())
        finished.append(then)

    def empty(self):
        self.respond(b"")
        finished.append("empty")

    def finished(self):
        self.respond(json.dumps(finished).encode())
        finished.clear()

    def outlet(self):
        """Sends each of the texts once the one before has had some answer, and gives all that came."""
        url, answer = urlsplit(os.environ["KEEL_OUTLET_URL"]), b""
        with socket.create_connection((url.hostname, url.port)) as connection:
            for number, text in enumerate(json.loads(self.body())):
                answer += connection.recv(99999) if number else b""
                send(connection, text.encode("latin-1"), int(self.query["piece"]))
            connection.shutdown(socket.SHUT_WR)
            self.respond(answer + connection.makefile("rb").read())


server = HTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
print(server.server_port, flush=True)
server.serve_forever()
