"""Load on the services of examples/, and their balances by the replies, the ledgers and the bank."""

import base64
import hashlib
import itertools
import sqlite3
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from harness import Cluster, wait_for
from harness.api import Api
from harness.cluster import Json, run

CLIENTS = 4
ACCOUNTS = 6
PAUSE_S = 0.02


class Customers:
    """Of one VM. Each credits accounts one request at a time, and repeats a request until it is answered."""

    def __init__(self, cluster: Cluster, vm: str, answered: int = 0) -> None:
        self.cluster = cluster
        self.answered = answered  # Requests of each, before this load.
        self.vm = vm
        self.credits: list[tuple[str, int, int]] = []  # The account, the reply's balance, and the amount.
        self.stopping = threading.Event()

    @contextmanager
    def paying(self) -> Iterator["Customers"]:
        with ThreadPoolExecutor(CLIENTS) as pool:
            self.clients = [pool.submit(self.pay, client) for client in range(CLIENTS)]
            try:
                self.wait_for_progress()
                yield self
            finally:
                self.stopping.set()
        for client in self.clients:
            client.result()

    def pay(self, client: int) -> None:
        with closing(self.cluster.api()) as api:
            for number in itertools.count(self.answered + 1):
                if self.stopping.wait(PAUSE_S):
                    return
                self.pay_once(api, client, number)

    def pay_once(self, api: Api, client: int, number: int, timeout: float = 120) -> None:
        draw = hashlib.sha256(f"{client}/{number}".encode()).digest()  # A repeat must be the same.
        account, amount = f"{self.vm}{draw[0] % ACCOUNTS}", 1 + int.from_bytes(draw[1:5], "big") % 999
        target = f"/v1/vms/{self.vm}/inbox/c{client}/{number}"
        reply = api.call("PUT", target, f"{account} {amount}".encode(), timeout=timeout)
        head, _, balance = reply.body.partition(b"\r\n\r\n")
        assert reply.status == 200 and head.split()[1] == b"200", (target, reply.body)
        self.credits.append((account, int(balance), amount))

    def wait_for_progress(self, replies: int = 20) -> None:
        goal = len(self.credits) + replies

        def reached() -> bool:
            for client in self.clients:
                if client.done():
                    client.result()
            return len(self.credits) >= goal
        wait_for(reached, f"replies from {self.vm}", 90)

    def balances(self) -> dict[str, list[int]]:
        """That each account has had, by the replies. Each must follow from the one before."""
        by_account = defaultdict(list)
        for account, balance, amount in sorted(self.credits):
            by_account[account].append((balance, amount))
        told = {account: [balance for balance, _ in rows] for account, rows in by_account.items()}
        for account, rows in by_account.items():
            assert told[account] == list(itertools.accumulate(amount for _, amount in rows)), account
        return told

    def at_bank(self, audit: list[Json]) -> dict[str, list[int]]:
        balances = defaultdict(list)
        for entry in audit:
            if entry["kind"] == "applied" and entry["swapped"]:
                account = base64.b64decode(entry["key"]).decode()
                if account[:-1] == self.vm:
                    balances[account].append(int(base64.b64decode(entry["value"])))
        return balances

    def in_ledger(self, folder: Path) -> dict[str, list[int]]:
        """The Python service's is a database, and the others' is text."""
        self.cluster.keel("vm", "export", self.vm, folder)
        for name in ("journal", "journal-wal"):
            run(Path("/sbin/debugfs"), "-R", f"dump /{name} {folder / name}", folder / "disk.img")
        for image in folder.glob("*.img"):
            image.unlink()
        ledger = folder / "journal"
        if ledger.read_bytes().startswith(b"SQLite"):
            with closing(sqlite3.connect(ledger)) as database:
                rows = database.execute("select * from credits order by rowid").fetchall()
        else:
            rows = [line.split() for line in ledger.read_text().splitlines()]
        balances = defaultdict(list)
        for account, balance in rows:
            balances[account].append(int(balance))
        return balances
