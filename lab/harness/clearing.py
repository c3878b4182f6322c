"""Runs examples/clearing: clients pay through HAProxy and a VM while hosts fail and a new release is
rolled out, and the bank counts."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import urllib3  # type: ignore[import]

from harness import network
from harness.cluster import Cluster, Json, wait_for
from harness.haproxy import Balancer, haproxy
from harness.https_bank import EXAMPLE, HttpsBank
from harness.program import in_scratch_folder, say

VM = "payments"
BANK_DELAY_MS = 100  # After it has paid, so that every fault finds payments that are made and not answered.
TOKEN_S = 3  # So that many expire during the run.
CLIENT_TIMEOUT_S = 5
CLIENT_RETRIES = 12
PAYMENTS_BETWEEN_FAULTS = 200
WATCH_S = 2  # For which `keel apply` watches a release.

Client = Callable[[Json], Json]  # Gives the receipt for an order.


def headers_for(order: Json) -> dict[str, str]:
    return {"Idempotency-Key": order["reference"], "Content-Type": "application/json"}


def curl(balancer: Balancer, *options: str, path: str = "/payments") -> bytes:
    # With --fail, the body of an attempt that is tried again stays out of the output.
    return subprocess.run(["curl", "--silent", "--fail", "--noproxy", "*", "--cacert", balancer.ca,
                           "--max-time", str(CLIENT_TIMEOUT_S), "--retry", str(CLIENT_RETRIES),
                           "--retry-all-errors", *options, balancer.url + path],
                          check=True, stdout=subprocess.PIPE).stdout


def curl_client(balancer: Balancer) -> Client:
    def pay(order: Json) -> Json:
        headers = [f"-H{name}: {value}" for name, value in headers_for(order).items()]
        return dict(json.loads(curl(balancer, *headers, "--data", json.dumps(order))))
    return pay


def urllib3_client(balancer: Balancer) -> Client:
    retries = urllib3.Retry(CLIENT_RETRIES, allowed_methods=["POST"], status_forcelist=[502, 503, 504],
                            backoff_factor=0.1)
    pool = urllib3.connection_from_url(balancer.url, ca_certs=str(balancer.ca), timeout=CLIENT_TIMEOUT_S,
                                       retries=retries)
    return lambda order: dict(json.loads(
        pool.request("POST", "/payments", body=json.dumps(order), headers=headers_for(order)).data))


@dataclass
class Books:
    """What the clients know, by reference."""

    orders: dict[str, Json] = field(default_factory=dict)
    receipts: dict[str, Json] = field(default_factory=dict)

    def await_payments(self, count: int) -> None:
        wanted = len(self.orders) + count
        wait_for(lambda: len(self.receipts) >= wanted, "payments", 180)


@contextmanager
def paying(clients: list[Client]) -> Iterator[Books]:
    books, stop = Books(), threading.Event()

    def keep_paying(pay: Client) -> None:
        while not stop.is_set():
            reference = str(uuid.uuid4())
            books.orders[reference] = {"reference": reference, "to": "bob", "amount": len(books.orders) + 1}
            books.receipts[reference] = pay(books.orders[reference])

    threads = [threading.Thread(target=keep_paying, args=[client], daemon=True) for client in clients]
    for thread in threads:
        thread.start()
    try:
        yield books
    finally:
        stop.set()
    for thread in threads:
        thread.join()


def deploy(cluster: Cluster, folder: Path, release: int) -> None:
    subprocess.run(["/usr/bin/go", "build", f"-ldflags=-X main.release={release}", "-o", folder / "root" / VM,
                    EXAMPLE / "payments.go"], env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    cluster.keel("apply", shutil.copy(EXAMPLE / "vms.toml", folder), yes=True, watch=WATCH_S)


def roll_out(cluster: Cluster, balancer: Balancer, books: Books, folder: Path) -> None:
    cluster.wait_until_protected(VM)
    books.await_payments(PAYMENTS_BETWEEN_FAULTS)
    say(f"Rolling out a new release in place of release {curl(balancer, path='/release').decode()}")
    before = len(books.receipts)
    deploy(cluster, folder, release=2)
    say(f"  Release {curl(balancer, path='/release').decode()} serves, and "
        f"{len(books.receipts) - before} payments were made meanwhile")


def survive(cluster: Cluster, books: Books, doing: str, fault: str) -> None:
    before = cluster.wait_until_protected(VM)
    books.await_payments(PAYMENTS_BETWEEN_FAULTS)
    host = cluster.wait_until_protected(VM)["primary"]
    say(f"{doing} {host}, which runs the service")
    made = cluster.dev(fault, host)
    books.await_payments(1)
    pause_s = (time.time_ns() - made["time_ns"]) / 1e9
    after = cluster.wait_for_vm(VM, lambda vm: vm["generation"] > before["generation"],
                                via=[other for other in cluster.hosts if other != host])
    say(f"  {after['primary']} has taken over, and new payments were made after {pause_s:.2f} s")
    books.await_payments(PAYMENTS_BETWEEN_FAULTS)
    cluster.dev("heal", made["fault"])


def judge(books: Books, booked: list[Json], paid: list[Json]) -> list[str]:
    """What is wrong, given the receipts in the service's memory and the rows of the bank's table."""
    def in_order(receipts: list[Json]) -> list[str]:
        return sorted(json.dumps(receipt, sort_keys=True) for receipt in receipts)

    orders = [{name: value for name, value in row.items() if name != "id"} for row in paid]
    receipts = [receipt | {"reference": reference} for reference, receipt in books.receipts.items()]
    checks = {"the bank has not paid each order once": (orders, list(books.orders.values())),
              "the clients' receipts differ from the bank's table": (paid, receipts),
              "the service's receipts differ from the bank's table": (paid, booked)}
    return [wrong for wrong, (one, other) in checks.items() if in_order(one) != in_order(other)]


def count(bank: HttpsBank, balancer: Balancer, books: Books) -> bool:
    paid = [dict(zip(("id", "reference", "to", "amount"), row))
            for row in bank.sql("select id, reference, payee, amount from payments")]
    references = {row["reference"] for row in paid}
    say(f"{bank.expired_tokens()} OAuth tokens expired meanwhile, each after {bank.token_s} s")
    say(f"The bank got {len(bank.arrivals()) - len(paid)} calls again, each under its first key")
    say(f"From the bank's own table: {len(books.orders)} ordered, {len(paid)} paid, "
        f"{len(paid) - len(references)} duplicated, {len(books.orders.keys() - references)} lost")
    wrong = judge(books, json.loads(curl(balancer)), paid)
    say(f"A promise was broken: {'; '.join(wrong)}" if wrong else
        "The clients and the service's memory have the same receipts")
    return not wrong


def show(folder: Path) -> bool:
    with (Cluster.start(folder / "cluster") as cluster,
          HttpsBank.start(folder / "bank", token_s=TOKEN_S) as bank,
          haproxy(cluster, folder / "haproxy") as balancer):
        say(f"Started {len(cluster.hosts)} hosts, HAProxy, and an HTTPS bank with OAuth on PostgreSQL")
        bank.set(delay_ms=BANK_DELAY_MS)
        cluster.add_settings(bank.outlet("clearbank"))
        deploy(cluster, folder, release=1)
        clients = [curl_client(balancer)] * 4 + [urllib3_client(balancer) for _ in range(12)]
        with paying(clients) as books:
            say(f"{len(clients)} clients, with curl and urllib3, are paying through {balancer.url}/payments")
            survive(cluster, books, "Killing", "kill")
            roll_out(cluster, balancer, books, folder)
            survive(cluster, books, "Freezing", "pause")
            if network.permitted():
                survive(cluster, books, "Cutting off", "partition")
            else:
                say("No host is cut off, because this machine forbids user namespaces")
            books.await_payments(PAYMENTS_BETWEEN_FAULTS)
        return count(bank, balancer, books)


if __name__ == "__main__":
    sys.exit(in_scratch_folder(show))
