"""Backups in a store that fails, or that says what is not so."""

import itertools
import os
import re
import shutil
import time
from datetime import datetime, timezone

import pytest

from backup_store import Store, await_backups
from faulty_bucket import bucket_for
from harness import BUILD, wait_for
from test_backups import FAILED, create, objects, pay_and_back_up


@pytest.fixture
def c(start_cluster):
    return start_cluster(hosts=3, racks=3, lease_members=1)


@pytest.fixture
def bucket(c):
    with bucket_for(c) as made:
        yield made


def books_in(store, cluster, vm, **options):
    """What the guest says in a drill."""
    drill = store.of_one("restore", vm, into=cluster, drill=True, start=True, **options)["copy"]
    cluster.wait_until_protected(drill)
    return cluster.keel("vm", "send", drill, "audit")["reply"]


def test_a_write_that_gets_an_error_under_status_200_is_repeated(c, bucket):
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    bucket.fault = lambda method, key: method == "PUT" and not bucket.refused and 200
    pay_and_back_up(c, "teller", 2)
    pay_and_back_up(c, "teller", 3)
    assert bucket.refused and books_in(bucket.store, c, "teller") == "sound 3"


def test_a_restore_repeats_requests_that_fail_in_passing(c, bucket):
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    statuses = itertools.cycle([500, 503])
    bucket.fault = lambda method, key: method == "GET" and bucket.refused.count(key) < 2 and next(statuses)
    assert books_in(bucket.store, c, "teller") == "sound 1"


@pytest.mark.parametrize("versioned", [False, True])
def test_a_prune_says_whether_the_bytes_remain(c, bucket, versioned):
    bucket.versioned = versioned
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    c.keel("backup", "base", "teller")
    assert bucket.store.of_one("prune", "teller", before="0s", dry_run=True)["versions_remain"] is None
    line = bucket.store.of_one("prune", "teller", before="0s")
    assert line["objects"] > 0 and line.get("versions_remain") is versioned


def test_labels_that_change_twice_in_an_outage_are_restored_as_they_ended(c, bucket):
    names = [f"teller{number}" for number in range(6)]
    folders = [f"{name}.{create(c, name)['id']}/" for name in names]
    await_backups(c, *names)

    def refused(count):
        return all(len({key for key in bucket.refused if key.startswith(one)}) >= count for one in folders)

    def all_are_gold():
        return [vm["labels"] for vm in bucket.store.run("list")["vms"]] == [{"tier": "gold"}] * len(names)

    bucket.fault = lambda method, key: method == "PUT" and 507
    c.keel("vm", "label", "name=*", "tier=test")
    wait_for(lambda: refused(1), "each VM's sender to try")
    c.keel("vm", "label", "name=*", "tier=gold")
    wait_for(lambda: refused(2), "each VM's other sender to try")
    bucket.fault = lambda method, key: None
    wait_for(lambda: set(bucket.refused) <= set(bucket.objects), "both senders' objects")
    wait_for(all_are_gold, "the last labels")


def test_a_name_that_passed_on_in_an_outage_never_means_its_deleted_vm(c, bucket):
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    bucket.fault = lambda method, key: 503
    c.keel("vm", "delete", "teller")
    second = create(c, "teller")
    c.wait_for_vm("teller", lambda vm: vm["backup"] and vm["backup"]["lag_s"] > 3)
    then = datetime.now(timezone.utc).isoformat()
    c.wait_for_vm("teller", lambda vm: vm["backup"] and vm["backup"]["lag_s"] > 5)
    bucket.fault = lambda method, key: None
    await_backups(c, "teller")
    for vms in ("teller", "name=*"):
        line = bucket.store.of_one("verify", vms, at=then, exits=FAILED)
        assert (line["id"], line["reason"]) == (second["id"], "no_such_instant")


def test_a_vm_that_is_deleted_while_its_first_write_is_on_its_way_fails_no_later_command(c, bucket):
    create(c, "teller")
    await_backups(c, "teller")
    bucket.fault = lambda method, key: "0-began" in key and 503
    create(c, "typo")
    [late, *_] = wait_for(lambda: bucket.refused, "its first write")
    c.keel("vm", "delete", "typo")
    wait_for(lambda: any(vm["deleted"] for vm in bucket.store.run("list")["vms"]), "the deletion's mark", 15)
    bucket.objects[late] = b""
    assert bucket.store.of_one("verify", "name=*")["name"] == "teller"


def test_a_base_that_is_asked_for_before_any_host_has_seen_the_store_is_a_new_one(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    store = Store(c.directory / "backup.key", c.directory / "backups")
    vm = create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    pay_and_back_up(c, "teller", 2)
    for file in objects(store, vm):
        file.write_bytes(b"damaged")
    c.dev("restart", *c.hosts)
    c.wait_until_protected("teller")
    c.keel("backup", "base", "teller")
    assert books_in(store, c, "teller") == "sound 2"


@pytest.mark.timed
def test_the_store_keeps_within_ten_seconds_when_both_backups_lose_their_disks(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    (root := tmp_path / "root").mkdir()
    shutil.copy(BUILD / "guests/bookkeeper", root)
    (root / "ballast").write_bytes(os.urandom(40 << 20))
    c.keel("vm", "create", "teller", root=root, program="/bookkeeper", disk=96)
    before = await_backups(c, "teller")["teller"]
    backups = set(c.hosts) - {before["primary"]}
    for host in backups:  # A base then takes as long as that of a VM of gigabytes.
        settings = c.directory / "servers" / host / "keeld.toml"
        settings.write_text(re.sub(r"read_mib_per_s = \d+", "read_mib_per_s = 1", settings.read_text()))
    away = (c.directory / "backups").rename(c.directory / "away")  # So that both faults fall in one batch.
    c.send("teller", "audit")
    for host in backups:
        c.dev("kill", host, wipe=True)
        c.wait_for_vm("teller", lambda vm: not vm["protected"])
        c.dev("restart", host)
        c.wait_until_protected("teller")
    away.rename(c.directory / "backups")
    returned = time.monotonic()
    due = c.wait_until_protected("teller")["checkpoint"]

    def has_caught_up():
        back_s = time.monotonic() - returned  # The lag from before that is this test's doing.
        backup = c.get("/v1/vms/teller")["backup"]
        assert not backup or min(backup["lag_s"], back_s) <= 10
        return backup and (backup["checkpoint"] or 0) >= due
    wait_for(has_caught_up, "the store to catch up")
    assert await_backups(c, "teller")["teller"]["backup"]["base"] == before["backup"]["base"]
    Store(c.directory / "backup.key", c.directory / "backups").run("verify", "teller")
