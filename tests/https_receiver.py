"""An HTTPS service that notes each request as it arrives, and answers as a test has scripted."""

import os
import signal
import ssl
import subprocess
import threading
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from socketserver import TCPServer
from types import SimpleNamespace

from harness import wait_for

TOKEN = "Bearer first-token-0123456789"


class Cut(bytes):
    """What the service sends before it dies, and so with no close_notify after it."""


BREAK = Cut()


def response(status=201, body=b"paid", *headers):
    return "\r\n".join([f"HTTP/1.1 {status} Whatever", *headers, f"Content-Length: {len(body)}", "", ""]
                       ).encode() + body


def make_certificate(folder, name, ip):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-nodes", "-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{ip}",
                    "-keyout", f"{name}.key", "-out", f"{name}.pem"],
                   cwd=folder, check=True, capture_output=True)


class Gate:
    """A step of a script that answers only once it is opened."""

    def __init__(self, answer=response()):
        self.opened, self.answer = threading.Event(), answer
        self.open = self.opened.set

    def __call__(self, _request):
        self.opened.wait(300)
        return self.answer


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    answer = None

    def serve(self):
        shown = self.connection.getpeercert()
        request = SimpleNamespace(method=self.command, path=self.path, headers=self.headers,
                                  peer=self.client_address, subject=shown and shown["subject"][0][0][1],
                                  body=self.rfile.read(int(self.headers.get("Content-Length", 0))))
        script = self.server.scripts[self.path]
        step = script.pop(0) if script else self.server.unscripted
        self.server.arrivals[self.path].append(request)
        answer = self.answer = step(request) if callable(step) else step
        self.wfile.write(answer)
        self.close_connection = isinstance(answer, Cut) or not answer.startswith(b"HTTP/1.1")

    do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = serve


class Receiver(ThreadingHTTPServer):
    request_queue_size = 256
    server_bind = TCPServer.server_bind  # Without a look-up of its own name.

    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.scripts, self.arrivals = defaultdict(list), defaultdict(list)  # Both by path.
        self.ip = cluster.servers["bank"]["address"].split(":")[0]
        make_certificate(folder, "service", self.ip)
        (folder / "token").write_text(TOKEN + "\r\n")
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(folder / "service.pem", folder / "service.key")
        super().__init__((self.ip, 0), Handler)
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def unscripted(self, _request):
        return response()

    def finish_request(self, request, address):
        try:
            with self.tls.wrap_socket(request, server_side=True) as connection:
                if not isinstance(Handler(connection, address, self).answer, Cut):
                    connection.unwrap()
        except OSError:
            pass

    def table(self, name, more=""):
        return (f'[outlets.{name}]\nkind = "http"\nurl = "https://{self.ip}:{self.server_address[1]}/v1/"\n'
                f'ca = "{self.folder}/service.pem"\ntimeout_s = 300\n'
                f'headers = {{ Authorization = {{ file = "{self.folder}/token" }} }}\n{more}\n')

    def add_outlets(self):
        reconfigure(self.cluster, self.table("plain") + self.table(
            "keyed", 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400'))
        return self


def reconfigure(cluster, more="", said="HTTP outlets: read again"):
    """Adds to each host's keeld.toml, and waits until the host has said this at a SIGHUP."""
    for host in cluster.dev("status")["servers"]:
        if host["kind"] == "host":
            with open(cluster.directory / "servers" / host["name"] / "keeld.toml", "a") as config:
                config.write(more)
            log = Path(host["log"])
            before = log.read_text().count(said)
            os.kill(host["pid"], signal.SIGHUP)
            wait_for(lambda: log.read_text().count(said) > before, f"{host['name']} to say: {said}")
