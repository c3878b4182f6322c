"""A cluster keeps its calls, owed list, keys and backups through an upgrade, and under load after it."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone

from backup_store import await_backups
from harness import BUILD, Teller, tally, wait_for
from https_receiver import BREAK, Receiver, response
from test_gateway import ask
from test_owed_swaps import owed
from upgrade import veteran
from upgrade.servers import H1, H2, H3, H4, PLACES
from upgrade.stored import LEVELS, after, from_each_rolling, guest
from upgrade.test_backup_chains import start_backups, store_in
from upgrade.test_rolling import Operator, level
from upgrade.veteran import KEYED, Veteran, place

VMS = ("teller", "shop", "busy", "debtor")
CALLER = ("--outlet", "plain", "--outlet", "keyed", "--restart", "always", "--reconciles")


def outlets(bank):
    return bank.table("plain") + bank.table("keyed", KEYED)


def buy(c):
    return ask(c, "shop.example", "/?tag=one", b"pay", {"Idempotency-Key": "k"}, via=H1).json()["run"]


def leave_a_debt(site, folder, bank, broken):
    c = site.cluster
    site.configure(outlets(bank), gateways=True)
    debtor = veteran.create(site, folder, "debtor", *CALLER)
    debtor.call_and_leave(broken.path, "open")
    wait_for(lambda: broken.arrivals, "the call to arrive")
    debtor.crash()
    c.wait_for_vm("debtor", lambda vm: vm["owed_swaps"] == 1)
    [debt] = owed(c, "debtor")["swaps"]
    return debt["id"]


def take_first_orders(site, folder):
    site.keel("vm", "create", "teller", "--program", guest(folder, "settle", site.build), *PLACES)
    assert site.cluster.send("teller", "settle early paid") == "settled 1"
    veteran.create(site, folder, "shop")
    site.keel("vm", "expose", "shop", "shop.example")
    assert buy(site.cluster) == 1
    assert veteran.create(site, folder, "busy", *CALLER).call("/plain/settled", "settled") == (201,)


@contextmanager
def paying(c, bank):
    """Each call has a key of its own, and the bank must have exactly those that were answered."""
    load, stop = place(bank, "keyed", "load"), threading.Event()

    def pay():
        keys = (f"load-{n}" for n in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count()))
        return {key: Veteran(c, "busy").call(load.path, key) for key in keys}

    with ThreadPoolExecutor() as pool:
        answers = pool.submit(pay)
        try:
            yield
        finally:
            stop.set()
    assert len(answers.result()) > 10
    assert answers.result() == {seen.headers["Idempotency-Key"]: (201,) for seen in load.arrivals}


class Checks:
    def __init__(self, site, bank, debt, old_level):
        self.c, self.bank, self.debt, self.level = site.cluster, bank, debt, old_level
        self.settled = len(bank.arrivals["/v1/settled"])
        await_backups(self.c, "teller", "debtor")
        self.before_load = datetime.now(timezone.utc).isoformat()

    def nothing_is_forgotten(self):
        assert buy(self.c) == 1
        assert Veteran(self.c, "busy").call("/plain/settled", "settled") in [(201,), (409, "already-made")]
        assert len(self.bank.arrivals["/v1/settled"]) == self.settled
        assert [each["id"] for each in owed(self.c, "debtor")["swaps"]] == [self.debt]

    def move_all(self, host):
        for vm in VMS:
            self.c.wait_until_protected(vm, timeout=120)
            self.c.keel("vm", "move", vm, to=host, timeout=120)
        self.nothing_is_forgotten()

    def raise_and_fail_over(self, operator):
        assert level(self.c) == self.level
        self.nothing_is_forgotten()
        assert self.c.keel("host", "raise-level")["level"] == 10
        self.move_all(H3)
        operator.crash(H3)
        self.nothing_is_forgotten()

    def backups_have(self, store, teller):
        c, counted = self.c, tally(self.c, teller)
        assert (counted.applied, counted.lost, counted.wrong_replies) == (counted.sent, 0, 0)
        await_backups(c, *VMS)
        store.run("verify", "name=*", all=True)
        for vm in ("teller", "debtor"):
            store.run("restore", vm, into=c, at=self.before_load, drill=True)
        assert c.vm("teller-drill")["swaps_issued"] == 1
        assert [each["id"] for each in owed(c, "debtor-drill")["swaps"]] == [self.debt]
        store.run("restore", "teller", "--suffix=-now", into=c, exits=3)
        assert c.vm("teller-now")["swaps_issued"] == counted.sent + 1


def calls_and_keys(site, folder):
    """It has no backups, which do not compress. test_backup_chains.py has those of a smaller guest."""
    with Receiver(site.cluster, folder) as bank:
        debt = leave_a_debt(site, folder, bank, place(bank, "keyed", "broken", *[BREAK] * 9999))
        take_first_orders(site, folder)
        site.crash(*site.processes)
    return debt


@after(calls_and_keys, "0.5.0", "0.7.0")
def test_calls_keys_and_backups_outlast_a_lift(crashed, past, tmp_path):
    site, c, operator = crashed, crashed.cluster, Operator(crashed)
    with Receiver(c, tmp_path) as bank:
        start_backups(site, tmp_path, outlets(bank))
        site.start_all()
        checks = Checks(site, bank, site.notes, LEVELS.get(past.release, 8))
        with Teller(c, "teller") as teller, paying(c, bank):
            operator.clients = {"teller": teller}
            checks.move_all(H1)
            checks.raise_and_fail_over(operator)
        # The call's age is known only if this machine has not rebooted since the past was stored.
        wait_for(lambda: owed(c, "debtor")["swaps"][0]["outcome"] != "open", "the open call's outcome", 90)
        keys = {seen.headers["Idempotency-Key"] for seen in bank.arrivals["/v1/broken"]}
        assert (owed(c, "debtor")["swaps"][0]["outcome"], keys) in [("made", {"open"}), ("in_doubt", set())]
    checks.backups_have(store_in(tmp_path), teller)


@from_each_rolling
def test_calls_keys_and_backups_outlast_a_rolling_upgrade(site, tmp_path):
    c, operator, mended = site.cluster, Operator(site), threading.Event()
    with Receiver(c, tmp_path) as bank:
        broken = place(bank, "keyed", "broken", *[lambda _: response() if mended.is_set() else BREAK] * 9999)
        debt = leave_a_debt(site, tmp_path, bank, broken)
        take_first_orders(site, tmp_path)
        start_backups(site, tmp_path, outlets(bank))
        checks = Checks(site, bank, debt, level(c))
        with Teller(c, "teller") as teller, paying(c, bank):
            operator.clients = {"teller": teller}
            operator.install(H1, BUILD)
            checks.move_all(H1)
            checks.move_all(H2)
            for host in (H2, H3, H4):
                operator.install(host, BUILD)
            checks.raise_and_fail_over(operator)
        mended.set()
        wait_for(lambda: owed(c, "debtor")["swaps"][0]["outcome"] == "made", "the open call's outcome", 90)
        assert {seen.headers["Idempotency-Key"] for seen in broken.arrivals} == {"open"}
    checks.backups_have(store_in(tmp_path), teller)
