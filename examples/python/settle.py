"""A settlement service with no Keel library. ../README.md describes it."""

import itertools
import os
import re
import sqlite3
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlencode, urlsplit


@dataclass
class Account:
    lock: threading.Lock = field(default_factory=threading.Lock)
    balance: int = 0  # 0 until the bank has the account.


OUTLET = urlsplit(os.environ["KEEL_OUTLET_URL"])
swap_numbers = itertools.count(1)
accounts: defaultdict[str, Account] = defaultdict(Account)
shared = threading.Lock()  # For `accounts` and `journal`.
journal = sqlite3.connect(os.environ.get("JOURNAL", ""), isolation_level=None, check_same_thread=False)
journal.executescript("pragma journal_mode=wal; create table if not exists credits (account, balance)")
# Has an account's next balance before the bank is asked for it.
journal.execute("create table if not exists intents (account primary key, balance)")


def swap(name: str, before: int, after: int) -> tuple[int, bytes]:
    """Asks the bank to change a balance, and gives the status and the body of its answer."""
    form = {"number": next(swap_numbers), "key": name, "value": after}
    if before:
        form["expected"] = before
    while True:
        outlet = HTTPConnection(OUTLET.netloc, timeout=1)
        try:
            outlet.request("POST", OUTLET.path, urlencode(form).encode())
            response = outlet.getresponse()
            return response.status, response.read()
        except (OSError, HTTPException):
            time.sleep(0.01)  # The number makes it safe to try again.
        finally:
            outlet.close()


def credit(name: str, amount: int) -> tuple[int, str]:
    with shared:
        account = accounts[name]
    with account.lock:
        while True:
            with shared:
                journal.execute("replace into intents values (?, ?)", (name, account.balance + amount))
            status, held = swap(name, account.balance, account.balance + amount)
            if status == 200:
                account.balance += amount
                with shared:
                    journal.execute("insert into credits values (?, ?)", (name, account.balance))
                return 200, f"{account.balance}\n"
            if not held.isdigit():
                return 409, "the bank holds no balance for this account\n"
            account.balance = int(held)


def settle_intents() -> None:
    """A swap outlives the program that made it, so the bank may have credits that the journal lacks."""
    for name, balance in journal.execute("select * from intents except select * from credits").fetchall():
        # No balance is negative, so the bank refuses this, and says what it holds.
        if swap(name, -1, -1)[1] == b"%d" % balance:
            journal.execute("insert into credits values (?, ?)", (name, balance))


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/balances":
            with shared:
                status, text = 200, "".join(f"{name} {one.balance}\n" for name, one in accounts.items())
        elif words := re.fullmatch(rb"([a-zA-Z0-9]{1,64}) ([1-9][0-9]{0,8})", body):
            status, text = credit(words[1].decode(), int(words[2]))
        else:
            status, text = 400, "send ACCOUNT AMOUNT\n"
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(text.encode())


server = ThreadingHTTPServer(("", 8080), Handler)
settle_intents()
server.serve_forever()
