"""The ten programs of guests/treasury, and the banks' books of their transfers.

A transfer is a debit and then a credit. A leg gets a new key each time, so a bank applies a repeated one too.
"""

import base64
import json
import shutil
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import urlencode

from declarations import BETWEEN_REQUESTS, ON_EXIT
from harness import java, wait_for
from https_receiver import Receiver, reconfigure, response
from test_clerks import make_node_root
from test_languages import GO, RUSTC, SOURCES, output
from test_restart import keel
from test_services import EXAMPLES

TREASURY = SOURCES / "treasury"
WHOLE = {"debit": 1, "credit": 1}
HALF = {"debit": 1}


@dataclass(frozen=True)
class Kind:
    source: str
    declared: tuple[str, ...] = BETWEEN_REQUESTS
    options: tuple[str, ...] = ("--http", "8080")


AT_ORDERS = ("--http", "8080", "--outlet", "orders")
KINDS = {
    "progress": Kind("progress.py"),
    "receipts": Kind("receipts.go"),
    "payrun": Kind("payrun.c", options=("--env", "MODE=desk")),
    "poller": Kind("poller.js", ON_EXIT, AT_ORDERS),
    "mender": Kind("mender.py", ("--reconciles",)),
    "outbox": Kind("Outbox.java", ON_EXIT),
    "forker": Kind("forker.c"),
    "wire": Kind("wire.rs", ()),
    "branch": Kind("branch.go", options=("--http", "8080", "--outlet", "default", "--outlet", "head")),
    "remit": Kind("remit.js", options=AT_ORDERS),
}


def build(name, folder):
    """Gives the program, the options that only a create needs, and the arguments."""
    source, root = TREASURY / KINDS[name].source, folder / "root"
    folder.mkdir(exist_ok=True)
    if source.suffix == ".java":
        java.make_root(root)
        java.build_app(root, source.stem, source.read_text())
        variables = [f"--env={variable}={value}" for variable, value in java.ENVIRONMENT.items()]
        return java.PROGRAM, ["--root", root, "--memory", 384, *variables], java.arguments(source.stem)
    if source.suffix in (".js", ".py"):
        is_node = source.suffix == ".js"
        make_node_root(root) if is_node else output(EXAMPLES / "python/make-root", root)
        shutil.copy(source, root)
        return ("/usr/bin/node" if is_node else "/usr/bin/python3",
                ["--root", root, "--memory", 384 if is_node else 128], [f"/{source.name}"])
    root.mkdir()
    compiler = {".go": [GO, "build"],
                ".rs": [RUSTC, "-O", "--edition=2021", "-Ctarget-feature=+crt-static"],
                ".c": ["cc", "-O2", "-static", "-I", EXAMPLES.parent / "include"]}[source.suffix]
    output(*compiler, "-o", root / name, source)
    if name == "forker":  # Only a VM with files can fork.
        return f"/{name}", ["--root", root, "--disk", 64], []
    return root / name, [], []


class OrdersBank(Receiver):
    """An HTTPS bank that applies each key once, and lists the orders that it wants paid."""

    def __init__(self, cluster, folder):
        super().__init__(cluster, folder)
        self.orders, self.applied = [], {}
        keys = 'idempotency_header = "Idempotency-Key"\nkey_lifetime_s = 86400\n'
        reconfigure(cluster, self.table("orders", keys + 'repeatable = ["POST /search"]'))

    def unscripted(self, request):
        if request.path.endswith("/search"):
            return response(200, "\n".join(self.orders[-20:]).encode())
        self.applied.setdefault(request.headers["Idempotency-Key"], request.body.decode())
        return response()


def books(c, bank=None):
    """How often each leg of each transfer was made."""
    keys = [base64.b64decode(entry["key"]).decode() for entry in c.audit() if entry["kind"] == "applied"]
    legs = defaultdict(Counter)
    for key in keys + (list(bank.applied.values()) if bank else []):
        transfer, leg = key.split(".")[:2]
        legs[transfer][leg] += 1
    return dict(legs)


class Payer:
    def __init__(self, c, kind, folder, *options, name=None):
        self.c, self.name, self.kind = c, name or kind, KINDS[kind]
        self.has_port = "--http" in self.kind.options
        self.is_reconciling = "--reconciles" in self.kind.declared
        self.program, creation, arguments = build(kind, folder / self.name)
        done = self.run("create", "--program", self.program, *creation, *self.kind.options,
                        *self.kind.declared, *options, "--timeout", 100, "--", *arguments)
        assert done.returncode == 0, done.stderr

    def run(self, verb, *options):
        return keel(self.c, "vm", verb, self.name, *options)

    def restart(self, *options):
        return self.run("restart", "--program", self.program, *options)

    def send(self, client, number, path, body="", timeout=300):
        """Repeats the request until its answer is final."""
        query = "?" + urlencode({"path": path}) if self.has_port else ""
        return self.c.call("PUT", f"/v1/vms/{self.name}/inbox/{client}/{number}{query}", body.encode(),
                           timeout=timeout)

    def begin(self, transfer, pause_ms):
        """Returns once the debit is made. The client has the transfer's name."""
        def is_debited():
            with suppress(TimeoutError):
                self.send(transfer, 1, "/transfer", f"{transfer} {pause_ms}", timeout=0.5)
            return transfer in books(self.c)
        wait_for(is_debited, f"the debit of {transfer}")

    def owed(self):
        listing = json.loads(self.run("swaps", "--json").stdout)
        return [swap for swap in listing["swaps"] if swap["program"] == "ended"]
