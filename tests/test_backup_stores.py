"""Backups in a store that fails, or that says what is not so."""

import itertools
import os
import re
import shutil
import subprocess
import time
from datetime import datetime, timezone

import pytest

from backup_store import Store, await_backups
from faulty_bucket import bucket_for
from harness import BUILD, wait_for
from test_backups import FAILED, create, objects, pay_and_back_up
from test_data_dir import in_mounts_of, restart_with_mounts
from test_old_lease_store import wait_until_status_says_why
from test_restart import keel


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


def test_nothing_goes_into_the_bare_folder_of_a_share_that_is_unmounted(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    point, share = c.directory / "backups", c.directory / "share"
    share.mkdir()
    mount = f"mount --bind {share} {point}"

    def on_each_host(command):
        for host in c.hosts:
            subprocess.run(["nsenter", f"--target={c.server(host)['pid']}", "--mount", *command.split()],
                           check=True)

    for host in c.hosts:
        restart_with_mounts(c, host, mount)
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    on_each_host(f"umount --lazy {point}")
    assert c.send("teller", "pay unmounted") == "paid 2"
    c.wait_for_vm("teller", lambda vm: vm["backup"]["lag_s"] > 0 and "mounted" in vm["backup"]["trouble"])
    on_each_host(mount)
    pay_and_back_up(c, "teller", 3)
    assert books_in(Store(c.directory / "backup.key", share), c, "teller") == "sound 3"
    assert not list(point.iterdir())


@pytest.mark.parametrize("under_systemd", [False, True])
def test_nothing_goes_into_a_bare_folder_that_hosts_find_at_their_start(start_cluster, under_systemd):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    point, share, mounts = c.directory / "backups", c.directory / "share", c.directory / "mounts"
    share.mkdir()
    mounts.write_text(mount := f"mount --bind {share} {point}")
    for host in c.hosts:
        restart_with_mounts(c, host, f". {mounts}")
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    mounts.write_text(f"mount --bind {point} {point}" * under_systemd)  # As ReadWritePaths does.
    c.dev("restart", *c.hosts)
    assert c.send("teller", "pay unmounted") == "paid 2"
    c.wait_for_vm("teller", lambda vm: list(point.iterdir()) or "no longer mounted" in str(vm["backup"]))
    assert not list(point.iterdir())
    for host in c.hosts:
        in_mounts_of(c, host)(mount)
    pay_and_back_up(c, "teller", 3)
    assert books_in(Store(c.directory / "backup.key", share), c, "teller") == "sound 3"


def test_nothing_goes_into_the_bare_folder_of_a_host_that_never_had_the_share(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    point, share = c.directory / "backups", c.directory / "share"
    share.mkdir()
    restart_with_mounts(c, "h1", f"mount --bind {share} {point}")  # Whichever backup is chosen lacks it.
    c.keel("vm", "create", "teller", program=BUILD / "guests/bookkeeper", memory=8, disk=1, hosts="h1,h2,h3")
    wait_for(lambda: [*point.glob("teller.*/9*"), *share.glob("teller.*/9*")], "a base")
    assert not list(point.iterdir())


def test_a_vm_whose_hosts_all_lack_the_share_says_so_and_is_sent_once_they_have_it(start_cluster):
    c = start_cluster(hosts=4, racks=4, lease_members=1, backups=True)
    point, share = c.directory / "backups", c.directory / "share"
    share.mkdir()
    (point / "NOT-MOUNTED").touch()
    restart_with_mounts(c, "h4", mount := f"mount --bind {share} {point}")
    c.keel("vm", "create", "teller", program=BUILD / "guests/bookkeeper", memory=8, disk=1, hosts="h1,h2,h3")
    c.wait_for_vm("teller", lambda vm: list(point.glob("teller.*")) or "lacks the mount" in str(vm["backup"]))
    assert not list(point.glob("teller.*"))
    for host in ("h1", "h2", "h3"):
        restart_with_mounts(c, host, mount)
        c.wait_until_protected("teller")
    pay_and_back_up(c, "teller", 1)
    assert not list(point.glob("teller.*"))
    assert books_in(Store(c.directory / "backup.key", share), c, "teller") == "sound 1"


def test_hosts_may_mount_one_share_at_different_depths(start_cluster):
    c = start_cluster(hosts=4, racks=4, lease_members=1, backups=True)
    point, share = c.directory / "backups", c.directory / "share"
    (share / "keel").mkdir(parents=True)
    (point / "keel").mkdir()
    for config in c.directory.glob("servers/*/keeld.toml"):
        config.write_text(config.read_text().replace(f'{point}"', f'{point}/keel"'))
    restart_with_mounts(c, "h4", f"mount --bind {share}/keel {point}/keel")
    for host in ("h1", "h2", "h3"):
        restart_with_mounts(c, host, f"mount --bind {share} {point}")
    c.keel("vm", "create", "teller", program=BUILD / "guests/bookkeeper", memory=8, disk=1, hosts="h1,h2,h3")
    wait_for(lambda: list(share.glob("keel/teller.*/9*")), "a base")


def test_nothing_goes_into_a_bare_folder_after_the_lease_store_has_forgotten_the_mount(start_cluster):
    c = start_cluster(hosts=4, racks=4, lease_members=1, backups=True)
    point, share = c.directory / "backups", c.directory / "share"
    share.mkdir()
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    restart_with_mounts(c, "h4", f"mount --bind {share} {point}")
    guest = {"program": BUILD / "guests/bookkeeper", "memory": 8, "disk": 1}
    c.keel("vm", "create", "first", hosts="h4,h1,h2", **guest)
    await_backups(c, "first")
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store")
    wait_until_status_says_why(c, "h1")
    pay_and_back_up(c, "first", 1)
    wait_for(lambda: keel(c, "lease-store", "rebuild").returncode == 0, "a rebuild")
    c.keel("vm", "create", "teller", hosts="h1,h2,h3", **guest)
    c.wait_for_vm("teller", lambda vm: list(point.iterdir()) or "lacks the mount" in str(vm["backup"]))
    assert not list(point.iterdir())


def test_the_machine_that_serves_the_share_needs_no_mount(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    point, share = c.directory / "backups", c.directory / "share"
    share.mkdir()
    restart_with_mounts(c, "h1", f"mount --bind {share} {point}")
    c.keel("vm", "create", "teller", program=BUILD / "guests/bookkeeper", memory=8, disk=1, hosts="h1,h2,h3")
    pay_and_back_up(c, "teller", 1)
    c.dev("kill", "h1")
    point.rmdir()
    point.symlink_to(share)
    pay_and_back_up(c, "teller", 2)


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
