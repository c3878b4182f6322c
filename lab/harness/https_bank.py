"""Runs examples/clearing/bank.py on a PostgreSQL of its own. Start it after the cluster, in its network."""

import os
import secrets
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import psycopg2  # type: ignore[import]

from harness import network
from harness.cluster import flags, wait_for

EXAMPLE = Path(__file__).parents[2] / "examples/clearing"
NOBODY = 65534


def make_certificate(name: str, certificate: Path, key: Path) -> None:
    """One that signs itself, for a name such as DNS:localhost."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-nodes", "-subj", f"/CN={name}", "-addext", f"subjectAltName={name}", "-days", "365",
                    "-keyout", key, "-out", certificate], check=True, capture_output=True)


def as_ordinary_user(folder: str) -> list[str]:
    """Begins a command that owns the folder and is not root, as PostgreSQL demands."""
    if network.permitted():  # A private network has no user but root.
        return ["unshare", f"--map-user={NOBODY}", f"--map-group={NOBODY}"]
    if os.geteuid() != 0:
        return []
    os.chown(folder, NOBODY, NOBODY)
    return ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


@contextmanager
def postgres(log: Path, *settings: str) -> Iterator[str]:
    """Gives the connection string. The data and the socket are in a private folder with a short path."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"), key=lambda path: int(path.parent.name))
    with tempfile.TemporaryDirectory(prefix="pg") as folder, open(log, "w") as output:
        as_user = [*as_ordinary_user(folder), "setpriv", "--pdeathsig", "QUIT"]
        subprocess.run([*as_user, programs / "initdb", "--no-sync", "--auth=trust", "--username=bank",
                        "--encoding=UTF8", "--locale=C", "data"], cwd=folder, check=True, stdout=output)
        with subprocess.Popen([*as_user, programs / "postgres", "-D", "data", "-k", folder, "-h", "",
                               "-c", "shared_buffers=32MB", "-c", "dynamic_shared_memory_type=mmap",
                               *(f"--{setting}" for setting in settings)],
                              cwd=folder, stderr=output, start_new_session=True) as server:
            try:
                ready = [str(programs / "pg_isready"), "-q", "-h", folder, "-U", "bank", "-d", "postgres"]
                wait_for(lambda: server.poll() or subprocess.run(ready).returncode == 0, "PostgreSQL", 120)
                assert server.poll() is None, log.read_text()
                yield f"host={folder} user=bank dbname=postgres"
            finally:
                server.send_signal(signal.SIGQUIT)


class HttpsBank:
    @classmethod
    @contextmanager
    def start(cls, folder: Path, keys: bool = True, address: str = "127.0.0.1",
              token_s: int | None = None) -> Iterator["HttpsBank"]:
        """With `token_s` it demands OAuth tokens, which last so long. Without, its secret is the token."""
        folder.mkdir()
        with postgres(folder / "postgres.log") as database:
            bank = cls(folder, database, keys, address, token_s)
            bank.serve()
            try:
                yield bank
            finally:
                bank.kill()

    def __init__(self, folder: Path, database: str, keys: bool, address: str, token_s: int | None) -> None:
        self.folder, self.database, self.keys, self.address = folder, database, keys, address
        self.port, self.token_s = 0, token_s
        self.secret = secrets.token_hex()
        self.ca = folder / "certificate.pem"
        (folder / "secret").write_text(self.secret)
        (folder / "authorization").write_text(f"Bearer {self.secret}\n")
        make_certificate(f"IP:{address}", self.ca, folder / "key.pem")

    def serve(self) -> None:
        """After `kill`, it has the same port and data."""
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", sys.executable, EXAMPLE / "bank.py", "--address", self.address,
             "--port", str(self.port), "--database", self.database, "--certificate", self.ca,
             "--key", "key.pem", "--secret-file", "secret",
             *flags({"no_keys": not self.keys, "token_seconds": self.token_s})],
            cwd=self.folder, stdout=subprocess.PIPE, start_new_session=True)
        assert self.process.stdout
        with self.process.stdout as output:
            self.port = int(output.readline())

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    @property
    def url(self) -> str:
        return f"https://{self.address}:{self.port}/v1"

    def outlet(self, name: str) -> str:
        """The table for a keeld.toml."""
        keys = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400\n' if self.keys else ""
        fixed = f'headers = {{ Authorization = {{ file = "{self.folder}/authorization" }} }}\n'
        oauth = (f'oauth = {{ token_url = "https://{self.address}:{self.port}/oauth/token", '
                 f'client_id = "clearing-house", secret_file = "{self.folder}/secret", '
                 'scope = "payments" }\n')
        return (f'\n[outlets.{name}]\nkind = "http"\nurl = "{self.url}"\nca = "{self.ca}"\n{keys}'
                f'{oauth if self.token_s else fixed}')

    def sql(self, statement: str, *values: object) -> list[Any]:
        with closing(psycopg2.connect(self.database)) as connection, connection, connection.cursor() as rows:
            rows.execute(statement, values)
            return list(rows) if rows.description else []

    def set(self, delay_ms: int = 0, refusal: int | None = None) -> None:
        """The delay comes after a payment is made. A refusal is a status that every request then gets."""
        self.sql("update settings set delay_ms = %s, refusal = %s", delay_ms, refusal)

    def paid(self) -> dict[str, int]:
        """How often each reference was paid."""
        return dict(self.sql("select reference, count(*) from payments group by reference"))

    def expired_tokens(self) -> int:
        return int(self.sql("select count(*) from tokens where expires <= now()")[0][0])

    def arrivals(self) -> list[tuple[str | None, bytes]]:
        """The key and the body of every POST, in order."""
        rows = self.sql("select key, body from arrivals where method = 'POST' order by id")
        return [(key, bytes(body)) for key, body in rows]
