"""Unmodified SQLite as a guest. KEEL_LEDGER_FAILOVERS sets how many hosts are killed under it."""

import base64
import itertools
import os
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from harness import BUILD
from harness.cluster import wait_for

FAILOVERS = int(os.environ.get("KEEL_LEDGER_FAILOVERS", 5))


@contextmanager
def payers(cluster, count=8):
    """Pays until the block ends, and gives the answer to each payment."""
    answers, stop = {}, threading.Event()

    def pay(client):
        with closing(cluster.api()) as api:
            for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(1)):
                request = f"pay {client}-{number} a{random.randrange(300)} b{random.randrange(300)} {number}"
                response = api.call("PUT", f"/v1/vms/ledger/inbox/{client}/{number}", request.encode(), 60)
                answers[f"{client}-{number}"] = response.body.decode() if response.status == 200 else None

    with ThreadPoolExecutor(count) as pool:
        clients = [pool.submit(pay, f"c{i}") for i in range(count)]
        try:
            yield answers
        finally:
            stop.set()
    for client in clients:
        client.result()


def wait_for_more(answers):
    enough = len(answers) + 50
    wait_for(lambda: len(answers) > enough, "payments")


def listing(cluster, command):
    rows = []
    while page := cluster.send("ledger", f"{command} {rows[-1][0] if rows else ''}"):
        rows += [line.split() for line in page.splitlines()]
    return rows


def check_against_the_bank(cluster):
    """Returns the ids of the payments."""
    assert cluster.send("ledger", "check") == "ok\n"
    payments = listing(cluster, "payments")
    stream = cluster.vm("ledger")["id"]
    at_bank = [tuple(base64.b64decode(entry[field]).decode() for field in ("key", "value"))
               for entry in cluster.audit() if entry.get("swapped") and entry["stream"] == stream]
    assert sorted(at_bank) == sorted((f"payment/{row[0]}", " ".join(row[1:4])) for row in payments)
    assert {row[4] for row in payments} == {"settled"}
    balances = Counter()
    for _, payer, payee, amount, _ in payments:
        balances.update({payer: -int(amount), payee: int(amount)})
    assert {name: int(balance) for name, balance in listing(cluster, "balances")} == balances
    return {row[0] for row in payments}


def test_the_ledger_equals_the_banks_record_after_failovers_under_load(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("ledger", guest="ledger", memory_mib=32, disk_mib=256)
    with payers(cluster) as answers:
        for _ in range(FAILOVERS):
            primary = cluster.wait_until_protected("ledger")["primary"]
            cluster.dev("kill", primary)
            wait_for_more(answers)
            cluster.dev("restart", primary)
    assert len(cluster.events(kind="claimed", detail="failover")) >= FAILOVERS
    assert set(answers.values()) == {"settled"}
    assert check_against_the_bank(cluster) == set(answers)
    assert cluster.send("ledger", "pay c0-1 a b 1") == "duplicate"


def test_the_ledger_recovers_from_its_disk_alone_when_its_program_is_replaced(cluster):
    cluster.create_vm("ledger", guest="ledger", memory_mib=32, disk_mib=64, safe_to_end="between-requests")
    with payers(cluster) as answers:
        for _ in range(5):
            wait_for_more(answers)
            cluster.keel("vm", "restart", "ledger", program=BUILD / "guests/ledger")
        wait_for_more(answers)
    confirmed = {name for name, answer in answers.items() if answer == "settled"}
    assert check_against_the_bank(cluster) >= confirmed
