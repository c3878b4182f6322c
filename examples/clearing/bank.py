"""A bank like real ones: HTTPS, OAuth and idempotency keys. It knows nothing of Keel.

    POST /oauth/token              gives a bearer token for the client's credentials (RFC 6749, section 4.4)
    POST /v1/payments              {"reference": TEXT, "to": TEXT, "amount": CENTS} gives 201 and the payment
    GET  /v1/payments/REFERENCE    gives the list of payments with that reference

A key and its payment are stored in one PostgreSQL transaction. A reference is only a note, so a payment that
is sent twice under different keys, or under none, is made twice.
"""

import argparse
import base64
import hashlib
import json
import queue
import secrets
import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingTCPServer
from typing import Any
from urllib.parse import parse_qs, unquote, unquote_plus

import psycopg2  # type: ignore[import]

SCHEMA = """
create table if not exists payments (
    id bigserial primary key, reference text not null, payee text not null, amount bigint not null);
create index if not exists by_reference on payments (reference);
create table if not exists keys (key text primary key, digest text not null, response jsonb not null);
create table if not exists tokens (token text primary key, expires timestamptz not null);
-- Every request to /v1 that has come whole, whatever became of it.
create table if not exists arrivals (
    id bigserial primary key, at timestamptz default clock_timestamp(), source text, method text, path text,
    key text, body bytea);
-- One row. The bank waits for `delay_ms` after it has paid. With a `refusal` it gives that status instead.
create table if not exists settings as select 0 as delay_ms, null::int as refusal;
"""
CONNECTIONS = 16
LARGEST_BODY = 2 << 20
IDLE_S = 60
CLIENT_ID = "clearing-house"
SCOPE = "payments"

Answer = tuple[int, Any]


def problem(status: int, text: str) -> Answer:
    return status, {"error": text}


def read_payment(body: bytes) -> tuple[str, str, int] | None:
    with suppress(ValueError, RecursionError):
        match json.loads(body):
            case {"reference": str(reference), "to": str(payee), "amount": int(amount)}:
                if 0 < amount < 10**15 and (reference + payee).isprintable():
                    return reference, payee, int(amount)
    return None


def pay(database: Any, key: str | None, body: bytes) -> Answer:
    payment = read_payment(body)
    if not payment:
        return problem(400, "a payment has a reference, a payee in `to`, and a positive amount")
    digest = hashlib.sha256(body).hexdigest()
    if key is not None:
        database.execute("select pg_try_advisory_xact_lock(hashtextextended(%s, 0))", [key])
        if not database.fetchone()[0]:
            return problem(409, "a request with this key is being processed")
        database.execute("select digest, response from keys where key = %s", [key])
        if first := database.fetchone():
            return (201, first[1]) if first[0] == digest else problem(422, "this key is another payment's")
    database.execute("insert into payments (reference, payee, amount) values (%s, %s, %s) returning id",
                     payment)
    response = dict(zip(("id", "reference", "to", "amount"), (*database.fetchone(), *payment)))
    if key is not None:
        database.execute("insert into keys values (%s, %s, %s)", [key, digest, json.dumps(response)])
    return 201, response


def look_up(database: Any, reference: str) -> Answer:
    database.execute("select id, payee, amount from payments where reference = %s order by id", [reference])
    return 200, [{"id": number, "reference": reference, "to": payee, "amount": amount}
                 for number, payee, amount in database]


def read_credentials(authorization: str) -> list[str]:
    scheme, _, encoded = authorization.partition(" ")
    with suppress(ValueError):
        if scheme.lower() == "basic":
            return [unquote_plus(part) for part in base64.b64decode(encoded).decode().split(":", 1)]
    return []


def issue_token(database: Any, body: bytes, seconds: int) -> Answer:
    form = parse_qs(body.decode(errors="replace"))
    if form.get("grant_type") != ["client_credentials"]:
        return problem(400, "unsupported_grant_type")
    if form.get("scope") != [SCOPE]:
        return problem(400, "invalid_scope")
    token = secrets.token_urlsafe()
    database.execute("insert into tokens values (%s, now() + %s * interval '1 s')", [token, seconds])
    return 200, {"access_token": token, "token_type": "Bearer", "expires_in": seconds}


class Bank(ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__((options.address, options.port), Handler)
        self.has_keys = not options.no_keys
        self.secret = options.secret_file.read_text().strip()
        self.token_seconds: int | None = options.token_seconds
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(options.certificate, options.key)
        self.connections: queue.SimpleQueue[Any] = queue.SimpleQueue()
        for _ in range(CONNECTIONS):
            self.connections.put(psycopg2.connect(options.database))
        with self.transaction() as database:
            database.execute(SCHEMA)

    @contextmanager
    def transaction(self) -> Iterator[Any]:
        connection = self.connections.get()
        try:
            with connection, connection.cursor() as cursor:
                yield cursor
        finally:
            self.connections.put(connection)

    def finish_request(self, request: Any, client_address: Any) -> None:
        """The handshake is on the connection's own thread, so a frozen caller holds up no other."""
        request.settimeout(IDLE_S)
        request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError), self.tls.wrap_socket(request, server_side=True) as secured:
            Handler(secured, client_address, self)


class Handler(BaseHTTPRequestHandler):
    server: Bank
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def grant(self, body: bytes, seconds: int) -> Answer:
        if read_credentials(self.headers.get("Authorization", "")) != [CLIENT_ID, self.server.secret]:
            return problem(401, "invalid_client")
        with self.server.transaction() as database:
            return issue_token(database, body, seconds)

    def has_valid_token(self, database: Any) -> bool:
        scheme, _, token = self.headers.get("Authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not token.isprintable():
            return False
        if self.server.token_seconds is None:
            return bool(token == self.server.secret)
        database.execute("select 1 from tokens where token = %s and expires > now()", [token])
        return database.fetchone() is not None

    def decide(self, key: str | None, body: bytes) -> Answer:
        with self.server.transaction() as database:
            if not self.has_valid_token(database):
                return problem(401, "the token is wrong, or has expired")
            match self.command, [unquote(part) for part in self.path.partition("?")[0].split("/")]:
                case "POST", ["", "v1", "payments"]:
                    return pay(database, key if self.server.has_keys else None, body)
                case "GET", ["", "v1", "payments", reference] if reference.isprintable():
                    return look_up(database, reference)
        return problem(404, "there is no such route")

    def do_POST(self) -> None:
        length = self.headers.get("Content-Length", "0")
        if not length.isdecimal() or int(length) > LARGEST_BODY or "Transfer-Encoding" in self.headers:
            return self.send_error(400, "the body needs a length of up to 2 MiB")
        body = self.rfile.read(int(length))
        if len(body) < int(length):
            return
        if (self.command, self.path) == ("POST", "/oauth/token") and self.server.token_seconds:
            return self.reply(*self.grant(body, self.server.token_seconds))
        key = self.headers["Idempotency-Key"]
        with self.server.transaction() as database:
            database.execute("insert into arrivals (source, method, path, key, body) values (%s, %s, %s, %s, "
                             "%s); select delay_ms, refusal from settings",
                             [self.client_address[0], self.command, self.path, key, body])
            delay_ms, refusal = database.fetchone()
        status, answer = problem(refusal, "try again later") if refusal else self.decide(key, body)
        time.sleep(delay_ms / 1000)
        self.reply(status, answer)

    do_GET = do_POST

    def reply(self, status: int, answer: Any) -> None:
        text = json.dumps(answer, sort_keys=True).encode() + b"\n"
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--address", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=0, help="by default a free one; it is printed")
    parser.add_argument("--database", required=True, help="a connection string for PostgreSQL")
    parser.add_argument("--certificate", required=True)
    parser.add_argument("--key", required=True)
    parser.add_argument("--secret-file", required=True, type=Path, help=f"that of the client {CLIENT_ID}")
    parser.add_argument("--token-seconds", type=int,
                        help="how long an OAuth token lasts; without this, the secret is the only token")
    parser.add_argument("--no-keys", action="store_true", help="take no notice of Idempotency-Key")
    bank = Bank(parser.parse_args())
    print(bank.server_address[1], flush=True)
    bank.serve_forever()
