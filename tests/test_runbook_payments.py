"""The runbook's procedures in a row, for a service with HTTPS calls, a gateway hostname and backups."""

import json
import subprocess
from contextlib import closing

import pytest

from backup_store import Store, await_backups
from harness import wait_for
from harness.clearing import VM, curl, headers_for, judge, paying, urllib3_client
from harness.haproxy import haproxy
from harness.https_bank import EXAMPLE, HttpsBank
from test_runbook import HOSTS, MEMBERS, SECTIONS, Site, certificate_of, open_site

CUT_OFF = {"reference": "cut-off", "to": "bob", "amount": 1}


def start(site, tables):
    description = site.folder / "cluster.toml"
    with_gateways = description.read_text().replace("[[host]]\n", "[[host]]\ngateway_port = 7402\n")
    description.write_text(with_gateways + tables)
    site.start()


def deploy(site):
    site.shell(f"CGO_ENABLED=0 /usr/bin/go build -o {VM} {EXAMPLE}/payments.go\n"
               f"keel vm create {VM} --program {VM} --memory 128 --http 8080 --outlet clearbank "
               f"--expose localhost\nkeel vm label {VM} app=pay")
    site.cluster.wait_until_protected(VM)


def upgrade(site, _store):
    site.shell("tar -C bin -cf keel.deb keeld keel-runner keel-bank")
    servers = [*HOSTS, *MEMBERS, "bank"]
    before = {server: site.pid(server) for server in servers}
    for block in range(3):  # The last is for a lease store of 0.4.0.
        site.follow("A rolling upgrade", block)
    assert all(site.pid(server) != before[server] for server in servers)


def renew_certificates(site, _store):
    def shown():
        return {certificate_of(f"{site.cluster.ip(host)}:7402", site.cluster.tls) for host in HOSTS}
    before = shown()
    site.follow("Renewing certificates")
    wait_for(lambda: not before & shown(), "the gateways to show new certificates")


def restore_the_lease_store(site, _store):
    site.destroy(*MEMBERS)
    site.follow("Restoring the lease store", 1)
    assert "VMs restored: 1" in site.follow("Restoring the lease store", 2)


def booked_by(site, vm):
    reply = site.cluster.keel("vm", "send", vm, "", method="GET", path="/payments")["reply"]
    return json.loads(reply.partition("\r\n\r\n")[2])


def drill(site, store):
    before = booked_by(site, VM)
    await_backups(site.cluster, VM)
    site.shell(store.variables() + SECTIONS["A restore drill"][0])
    site.cluster.wait_until_protected(f"{VM}-drill")
    assert booked_by(site, f"{VM}-drill")[:len(before)] == before
    order = json.dumps(CUT_OFF | {"reference": "drill"})  # The bank's table must never have it.
    site.shell(f"until keel vm requests {VM}-drill | grep driller | grep taken; do\n"
               f"  timeout 2 keel vm send {VM}-drill '{order}' --path /payments --client driller || true\n"
               "done")
    site.follow("A restore drill", 1)


def be_destroyed_in_mid_payment(site, bank, balancer):
    """The last backup has a call that the bank has paid, and not answered."""
    bank.set(delay_ms=600_000)
    headers = [f"-H{name}: {value}" for name, value in headers_for(CUT_OFF).items()]

    def paid():
        with pytest.raises(subprocess.CalledProcessError):
            curl(balancer, *headers, "--data", json.dumps(CUT_OFF), "--retry", "0", "--max-time", "1")
        return CUT_OFF["reference"] in bank.paid()
    wait_for(paid, "the bank to pay")
    await_backups(site.cluster, VM)
    site.cut_power(*HOSTS)
    site.destroy(*MEMBERS, "bank")
    bank.set(delay_ms=0)


def restore(site, store):
    first = SECTIONS["Restoring from backups"][0].replace("--replace", "--replace --withdrawn")
    site.shell(store.variables() + first)
    assert "Some are still held" in site.follow("Restoring from backups", 1)
    site.follow("Restoring from backups", 3)
    site.cluster.wait_until_protected(VM)


def await_hostname(site):
    for host in HOSTS:
        site.shell("until curl --silent --fail --noproxy '*' --cacert prod/ca.pem -H 'Host: localhost' "
                   f"https://{site.cluster.ip(host)}:7402/payments; do sleep 0.1; done")


def rows_of(bank):
    return [dict(zip(("id", "reference", "to", "amount"), row))
            for row in bank.sql("select id, reference, payee, amount from payments")]


def test_each_payment_is_made_once_through_the_runbooks_procedures(tmp_path):
    store = Store(tmp_path / "key", tmp_path / "backups")
    for folder in ("backups", "old", "new"):
        (tmp_path / folder).mkdir()
    with open_site(tmp_path / "old") as old, HttpsBank.start(tmp_path / "bank") as bank:
        tables = bank.outlet("clearbank") + store.make_key() + 'select = "app=pay"\n'
        start(old, tables)
        old.follow("Restoring the lease store")  # The snapshot lacks the VM, its label and its hostname.
        deploy(old)
        with haproxy(old.cluster, old.folder / "haproxy") as balancer:
            bank.set(delay_ms=200)  # So each step finds payments that are made and not answered.
            with paying([urllib3_client(balancer) for _ in range(2)]) as books:
                books.await_payments(2)
                for procedure in (upgrade, renew_certificates, restore_the_lease_store, drill):
                    procedure(old, store)
                    books.await_payments(2)
            assert not judge(books, booked_by(old, VM), rows_of(bank))
            assert not old.cluster.keel("vm", "calls", VM)["calls"]
            be_destroyed_in_mid_payment(old, bank, balancer)

        with closing(Site(tmp_path / "new", 1)) as new:
            start(new, tables)
            restore(new, store)
            with haproxy(new.cluster, new.folder / "haproxy") as balancer:
                await_hostname(new)
                pay = urllib3_client(balancer)
                assert {reference: pay(order) for reference, order in books.orders.items()} == books.receipts
                with paying([pay]) as later:
                    later.await_payments(2)
            assert bank.paid() == dict.fromkeys([*books.orders, CUT_OFF["reference"], *later.orders], 1)
            booked = [receipt["reference"] for receipt in booked_by(new, VM)]
            assert sorted(booked) == sorted(books.orders | later.orders)
            assert len(new.cluster.keel("vm", "calls", VM)["calls"]) == 1
