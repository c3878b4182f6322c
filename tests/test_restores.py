"""The runbook's restore drill, and its restore of a whole fleet on a new cluster."""

import base64
import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import pytest

from backup_store import Store, await_backups, needs_s3
from harness import BUILD, Teller, tally, wait_for
from harness.cluster import run
from harness.s3 import S3Server
from test_copy_reviews import review
from test_runbook import HOSTS, SECTIONS, Site, open_site

VMS = [f"vm{number:02}" for number in range(100)]
MOST_LAG_S = 10


@contextmanager
def site_with_backups(tmp_path):
    store = Store(tmp_path / "key", tmp_path / "backups")
    store.folder.mkdir()
    with open_site(tmp_path) as site:
        with open(tmp_path / "cluster.toml", "a") as description:
            description.write(store.make_key())
        site.start()
        yield site, store


def test_a_request_that_the_guest_had_taken_is_shown_and_can_be_dropped(tmp_path):
    with site_with_backups(tmp_path) as (site, store), ThreadPoolExecutor() as pool:
        c = site.cluster
        c.create_vm("books", "bookkeeper", disk_mib=1, safe_to_end="between-requests")
        request = "PUT", "/v1/vms/books/inbox/clerk/1", b"due rent"
        answer = pool.submit(c.call, *request, patience=60, timeout=120)
        wait_for(lambda: any(one["state"] == "taken" for one in c.get("/v1/vms/books/requests")["requests"]),
                 "the guest to take the request")
        await_backups(c, "books")
        instant = store.of_one("list")["latest"]["time"]
        c.send("books", "go")
        assert answer.result().body == b"paid 1"
        c.keel("vm", "delete", "books")

        blocks = SECTIONS["Restoring from backups"]
        site.shell(store.variables() + blocks[0].replace("--replace", f"--replace --at {instant}"))
        assert "may have paid them: clerk/1." in site.follow("Restoring from backups", 1)
        c.wait_for_vm("books", lambda vm: vm["state"] == "halted")
        site.shell(f"vm=books program={BUILD}/guests/bookkeeper\n" + SECTIONS["Restoring from backups"][2])
        c.keel("vm", "start", "books")
        assert c.send("books", "go") == "sound 0"
        assert json.loads(c.call(*request, patience=30).body)["error"] == "abandoned"
        assert sum(entry["kind"] == "applied" for entry in c.audit()) == 1


def test_a_bulk_accept_leaves_out_an_unfinished_job_and_an_undeclared_service(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    c.create_vm("teller", "bookkeeper", disk_mib=1, safe_to_end="between-requests")
    c.create_vm("unsaid", "bookkeeper", disk_mib=1)
    for name in "teller", "unsaid":
        c.send(name, f"pay early-{name}")
    c.create_vm("payroll", "starter", args=["pay=first"], run="january")
    c.wait_for_vm("payroll", lambda vm: vm["swaps_answered"] == 1)
    for name, request in ("teller", "pay late"), ("unsaid", "pay later"), ("payroll", "do pay=second"):
        c.keel("vm", "export", name, tmp_path / name)
        c.send(name, request)
        c.wait_for_vm(name, lambda vm: vm["swaps_answered"] == 2)
        c.keel("vm", "import", name + "-2", tmp_path / name)
        c.wait_for_vm(name + "-2", lambda vm: vm["protected"])
        c.keel("vm", "label", name + "-2", "restored=yes")
        assert review(c, name + "-2", "--replace")["held"]

    for options, held in (([], {"unsaid-2", "payroll-2"}), (["--with-taken"], {"unsaid-2", "payroll-2"}),
                          (["--with-taken", "--with-undeclared"], {"payroll-2"})):
        reports = review(c, "restored=yes", "--listed", "--calls", *options)["vms"]
        assert (len(reports), {name for name, report in reports.items() if report["held"]}) == (3, held)
    assert reports["payroll-2"]["own_work"]
    assert not review(c, "payroll-2", "--listed")["held"]


def test_a_restore_drill(tmp_path):
    with site_with_backups(tmp_path) as (site, store):
        c = site.cluster
        c.create_vm("teller")
        with Teller(c, "teller") as teller:
            confirmed = len(teller.answered)
            await_backups(c, "teller")
            site.shell(store.variables() + SECTIONS["A restore drill"][0])
            c.wait_until_protected("teller-drill")
            assert confirmed <= int(c.send("teller-drill", "count").split()[1]) <= teller.sent
            site.follow("A restore drill", 1)
            teller.wait_for_progress()
        assert [vm["name"] for vm in c.keel("vm", "list")["vms"]] == ["teller"]
        assert [vm["name"] for vm in store.run("list")["vms"]] == ["teller"]
        assert tally(c, teller).exactly_once()
        assert {entry["stream"] for entry in c.audit()} == {c.vm("teller")["id"]}


def pay(api, vm, number, timeout=60):
    return api.call("PUT", f"/v1/vms/{vm}/inbox/payer/{number}", f"pay {vm}/{number}".encode(), timeout)


class Payers:
    """One payment at a time for each VM, repeated until it is answered."""

    def __init__(self):
        self.confirmed_at = {vm: [] for vm in VMS}

    @contextmanager
    def paying(self, cluster):
        stopping = threading.Event()

        def serve(vms):
            with closing(cluster.api()) as api:
                while not stopping.wait(0.4):
                    for vm in vms:
                        number = len(self.confirmed_at[vm]) + 1
                        with suppress(TimeoutError):
                            if not stopping.is_set():
                                assert pay(api, vm, number, timeout=2).body.decode() == f"paid {number}"
                                self.confirmed_at[vm].append(time.time())

        with ThreadPoolExecutor(20) as pool:
            served = pool.map(serve, [VMS[first::20] for first in range(20)])
            try:
                yield
            finally:
                stopping.set()
                list(served)

    def wait_for_progress(self):
        due = {vm: len(times) + 2 for vm, times in self.confirmed_at.items()}
        wait_for(lambda: all(len(self.confirmed_at[vm]) >= due[vm] for vm in VMS), "every VM to pay", 120)


def each_vm(job):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(job, VMS))


def wait_for_all(cluster, condition, what):
    def holds():
        time.sleep(0.25)  # The list is dear.
        return sum(map(condition, cluster.get("/v1/vms")["vms"])) == len(VMS)
    wait_for(holds, what, 120)


def is_well(vm):
    return vm["state"] == "running" and vm["protected"]


def lag_of(vm):
    return vm["backup"]["lag_s"] if vm["backup"] else float("nan")


def suffer_and_be_destroyed(old, server, payers):
    """Gives the time of its end."""
    await_backups(old, *VMS)
    old.dev("kill", "h1")
    payers.wait_for_progress()
    await_backups(old, *VMS)
    old.dev("restart", "h1")
    wait_for_all(old, is_well, "protection")
    with server.frozen():
        old.dev("kill", "h2")
        wait_for_all(old, lambda vm: lag_of(vm) > MOST_LAG_S, "the lag to show")
        wait_for(lambda: "LATE" in run(BUILD / "bin/keel", "--profile", old.profile, "status"), "the status")
        payers.wait_for_progress()
    await_backups(old, *VMS)
    wait_for_all(old, lambda vm: lag_of(vm) < MOST_LAG_S * 0.6, "the backups to be as usual")
    ended = time.time()
    old.dev("kill", "h1", "h3", "h4", *old.lease_members)
    return ended


def start_at_the_same_bank(site, old, table):
    site.start()
    folder = old.directory / "servers/h1"
    trust = "".join(f'{name} = "{folder}/{name}.pem"\n' for name in ("ca", "certificate", "key"))
    own, shared = (f'["{cluster.servers["bank"]["address"]}"]\n' for cluster in (site.cluster, old))
    for host in HOSTS:
        file = site.folder / "etc" / host / "keeld.toml"
        file.write_text(file.read_text().replace(own, shared + trust) + table)
    site.shell("for host in $hosts; do systemctl restart keel@$host; done")
    for host in HOSTS:
        wait_for(lambda: site.cluster.call("GET", "/readyz", via=[host]).status == 200, f"{host} to be ready")


@needs_s3
@pytest.mark.alone
@pytest.mark.network_faults
def test_a_hundred_vms_are_restored_on_a_new_cluster_and_none_pays_twice(start_cluster, tmp_path):
    old = start_cluster()
    payers = Payers()
    (tmp_path / "new").mkdir()
    with S3Server.start(tmp_path / "s3") as server, closing(Site(tmp_path / "new", 1)) as site:
        store = Store(tmp_path / "key", server=server)
        table = store.make_key()
        old.add_settings(table)
        each_vm(lambda vm: old.create_vm(vm, "bookkeeper", memory_mib=8, disk_mib=1))
        old.keel("vm", "label", "name=*", "app=books")
        with payers.paying(old):
            ended = suffer_and_be_destroyed(old, server, payers)
        assert old.events(kind="claimed", detail="failover")

        start_at_the_same_bank(site, old, table)
        new = site.cluster
        site.shell(store.variables() + SECTIONS["Restoring from backups"][0])
        report = json.loads((site.folder / "restored.json").read_text())
        restored = {line["name"]: line for line in report["vms"]}
        assert (list(restored), report["failed"]) == (VMS, [])
        site.follow("Restoring from backups", 1)
        site.follow("Restoring from backups", 3)
        wait_for_all(new, lambda vm: is_well(vm) and vm["labels"] == {"app": "books"}, "the copies to run")

        def check_and_go_on(vm):
            """Gives the numbers that the VM must have paid."""
            times = payers.confirmed_at[vm]
            verdict, booked = new.send(vm, "audit").split()
            assert verdict == "sound"
            assert int(booked) >= sum(at < ended - MOST_LAG_S for at in times) > 0
            # As the runbook asks, no client repeats what the bank has decided and the copy lacks.
            decided = restored[vm]["review"]["risks"][0]["last_applied"]
            assert len(times) <= decided <= len(times) + 1
            with closing(new.api()) as api:
                assert pay(api, vm, booked).body.decode() == f"paid {booked}"
                for number in range(decided + 1, decided + 4):
                    assert pay(api, vm, number).body.startswith(b"paid")
            return [f"{vm}/{number}" for number in range(1, decided + 4)]

        due = each_vm(check_and_go_on)

        old.dev("restart", *old.lease_members, *old.hosts)

        def try_the_old_cluster(vm):
            with closing(old.api(patience=0.2)) as api, suppress(TimeoutError):
                assert pay(api, vm, len(due[VMS.index(vm)]), timeout=0).status != 200

        def is_shut_out(vm):
            return "replaced by a copy" in vm["reason"] or any(stream["trouble"] for stream in vm["streams"])

        wait_for_all(old, is_shut_out, "the originals to meet the fence")
        each_vm(try_the_old_cluster)
        made = [base64.b64decode(one["key"]).decode() for one in old.audit() if one["kind"] == "applied"]
        assert Counter(made) == Counter(key for keys in due for key in keys)

        # From now on the names mean the copies, although both clusters write to the store.
        copies = await_backups(new, *VMS)
        assert {line["id"] for line in store.run("verify", "app=books")["vms"]} == {
            vm["id"] for vm in copies.values()}
