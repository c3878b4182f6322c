"""What backups say of a VM's times and its deletion, after wrong clocks, partitions and outages."""

import os
import re
import shutil
import subprocess
import time
from datetime import datetime, timedelta, timezone

import pytest

from backup_store import Store, await_backups
from harness import BUILD, wait_for
from test_backup_choices import SKEWED_CLOCK, pay
from test_backup_stores import books_in
from test_backups import FAILED, REFUSED, create, objects, pay_and_back_up
from test_data_dir import restart_with, restart_with_mounts

TELLERS = [f"teller{number}" for number in range(6)]  # So that each host is asked to send some.


@pytest.fixture
def c(start_cluster):
    return start_cluster(hosts=3, racks=3, lease_members=1, backups=True)


@pytest.fixture
def store(c):
    return Store(c.directory / "backup.key", c.directory / "backups")


def now():
    return datetime.now(timezone.utc).isoformat()


def restorable(store, **options):
    return [vm["name"] for vm in store.run("verify", "name=*", **options)["vms"]]


def restart_with_clock(c, host, skew, tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", f"-DSKEW={skew}", "-xc", "-", "-o", tmp_path / f"{skew}.so"],
                   input=SKEWED_CLOCK, text=True, check=True)
    restart_with(c, host, f"env LD_PRELOAD={tmp_path}/{skew}.so ASAN_OPTIONS=verify_asan_link_order=0")


def create_tellers_beside_a_wrong_clock(c, skew, tmp_path):
    restart_with_clock(c, "h2", skew, tmp_path)
    for name in TELLERS:
        c.create_vm(name, "bookkeeper", disk_mib=1, hosts=c.hosts)


def pay_each(c, number):
    for name in TELLERS:
        assert c.send(name, f"pay {name}/{number}") == f"paid {number}"
    await_backups(c, *TELLERS)


def test_a_slow_clock_changes_no_prune_while_another_host_is_down(c, store, tmp_path):
    create_tellers_beside_a_wrong_clock(c, -20, tmp_path)
    pay_each(c, 1)
    c.dev("kill", "h3")
    time.sleep(20)  # Or the times in the store would contradict its order.
    then = now()
    pay_each(c, 2)
    c.keel("backup", "base", "name=*")
    store.run("prune", "name=*", before=then)
    c.dev("restart", "h3")
    c.wait_until_protected(TELLERS[0])
    assert books_in(store, c, TELLERS[0], at=then) == "sound 1"


def test_a_slow_clock_drops_nothing_although_no_third_has_been_heard(c, store, tmp_path):
    settings = c.directory / "servers/h3/keeld.toml"
    settings.write_text(re.sub(r"\[backup\]\n(\w.*\n)*", "", settings.read_text()))
    c.dev("restart", "h3")
    restart_with_clock(c, "h1", 7200, tmp_path)  # The operator's agrees, so it is h2 that is two hours slow.
    vm = c.create_vm("teller", "bookkeeper", disk_mib=1, hosts=c.hosts)
    pay_and_back_up(c, "teller", 1)
    kept = objects(store, vm)
    pay_and_back_up(c, "teller", 2)
    c.keel("backup", "base", "teller")
    hour_ago = (datetime.now(timezone.utc) + timedelta(hours=1)).isoformat()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", f"{tmp_path}/7200.so")
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
        store.run("prune", "teller", before=hour_ago)
    assert all(file.exists() for file in kept)
    assert store.of_one("verify", "teller", at=hour_ago, exits=FAILED)["reason"] == "ambiguous"


def test_a_clock_that_is_a_little_fast_changes_no_instant(c, store, tmp_path):
    create_tellers_beside_a_wrong_clock(c, 8, tmp_path)
    pay_each(c, 1)
    time.sleep(8)  # Until the times of those objects have passed.
    pay_each(c, 2)
    then = now()
    assert {books_in(store, c, name, at=then) for name in TELLERS} == {"sound 2"}


def test_a_name_does_not_mean_a_deleted_vm_that_was_created_beside_a_fast_clock(c, store, tmp_path):
    restart_with_clock(c, "h2", 3600, tmp_path)
    for name in TELLERS:
        create(c, name)
    await_backups(c, *TELLERS)
    (tmp_path / "3600.so").unlink()
    c.dev("restart", "h2")
    pay_each(c, 1)
    heirs = {}
    for name in TELLERS:
        c.keel("vm", "delete", name)
        heirs[name] = create(c, name)["id"]
    await_backups(c, *TELLERS)
    c.dev("kill", *c.hosts)
    assert {vm["name"]: vm["id"] for vm in store.run("verify", "name=*")["vms"]} == heirs
    assert {name: store.of_one("verify", name)["id"] for name in TELLERS} == heirs


@pytest.mark.network_faults
def test_a_vm_stays_deleted_although_a_sender_that_was_cut_off_went_on(c, store, tmp_path):
    for host in c.hosts:  # A base then takes as long as that of a VM of a gigabyte.
        settings = c.directory / "servers" / host / "keeld.toml"
        settings.write_text(re.sub(r"read_mib_per_s = \d+", "read_mib_per_s = 5", settings.read_text()))
    c.dev("restart", *c.hosts)
    create(c, "teller")
    (root := tmp_path / "root").mkdir()
    shutil.copy(BUILD / "guests/bookkeeper", root)
    (root / "ballast").write_bytes(os.urandom(50 << 20))
    c.keel("vm", "create", "gone", root=root, program="/bookkeeper", disk=96)
    vm = await_backups(c, "teller", "gone")["gone"]
    sender, before = vm["backup"]["sender"], objects(store, vm)
    c.keel("backup", "base", "gone", no_wait=True)
    wait_for(lambda: objects(store, vm) != before, "the base to begin")
    c.dev("partition", sender)
    assert c.call("DELETE", "/v1/vms/gone", b"", sorted(set(c.hosts) - {sender}), 5).status == 200
    time.sleep(10)  # So long does its order last.
    c.dev("kill", sender, wipe=True)
    assert restorable(store) == ["teller"]


def test_a_store_below_a_mount_point_learns_of_a_deletion_while_it_was_unmounted(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    point, share = c.directory / "point", c.directory / "share"
    for folder in (point, share):
        (folder / "keel").mkdir(parents=True)
    mount = f"mount --bind {share} {point}"

    def on_each_host(command):
        for host in c.hosts:
            subprocess.run(["nsenter", f"--target={c.server(host)['pid']}", "--mount", *command.split()],
                           check=True)

    for host in c.hosts:
        restart_with_mounts(c, host, mount)
    c.add_settings(Store(c.directory / "key", point / "keel").make_key())
    for name in ("teller", "gone"):
        create(c, name)
    await_backups(c, "teller", "gone")
    on_each_host(f"umount --lazy {point}")
    c.keel("vm", "delete", "gone")
    time.sleep(3)  # For each host to try to mark that.
    on_each_host(mount)
    store = Store(c.directory / "key", share / "keel")
    wait_for(lambda: restorable(store) == ["teller"], "the deletion's mark", 10)


def test_a_restore_to_a_checkpoint_of_an_earlier_copy_is_refused_while_that_runs(c, store):
    create(c, "teller")
    pay(c, "teller", 1)
    c.keel("vm", "delete", "teller")
    store.run("restore", "teller", into=c, replace=True, start=True)
    pay(c, "teller", 2)
    good = c.vm("teller")["backup"]["checkpoint"]
    pay(c, "teller", 3)
    store.run("restore", "teller", into=c, replace=True, start=True, checkpoint=good, exits=FAILED)


def test_a_repeated_drill_says_that_it_has_run(c, store):
    create(c, "teller")
    then = pay_and_back_up(c, "teller", 1)
    assert books_in(store, c, "teller", at=then) == "sound 1"
    assert store.of_one("restore", "teller", into=c, drill=True, start=True, at=then)["has_run"]


def test_copies_that_are_given_up_do_not_bring_their_deleted_original_back(c, store):
    for name in ("teller", "gone"):
        create(c, name)
        first = pay_and_back_up(c, name, 1)
    pay_and_back_up(c, "gone", 2)
    c.keel("vm", "delete", "gone")
    time.sleep(2)  # For each host to mark that.
    then = now()
    for _ in range(4):
        store.run("restore", "gone", into=c, at=first, replace=True, exits=REFUSED)
        c.keel("vm", "delete", "gone")
    assert restorable(store, at=then) == ["teller"]


def test_the_lag_outlasts_a_restart_of_every_host(c, store):
    create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    store.folder.rename(c.directory / "away")
    assert c.send("teller", "pay unsent") == "paid 2"
    c.wait_for_vm("teller", lambda vm: vm["backup"]["lag_s"] > 12)
    c.dev("kill", *c.hosts)
    c.dev("restart", *c.hosts)
    c.wait_until_protected("teller")
    assert c.wait_for_vm("teller", lambda vm: vm["backup"])["backup"]["lag_s"] > 10
