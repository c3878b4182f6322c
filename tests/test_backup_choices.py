"""Which store, VM, instant and description the commands of `keel backup` take."""

import shutil
import subprocess
from datetime import datetime, timezone

import pytest

from backup_store import Store, await_backups
from harness import wait_for
from test_backup_stores import books_in
from test_backups import FAILED, REFUSED, create, objects, pay_and_back_up
from test_copy_reviews import review
from test_data_dir import restart_with
from test_old_lease_store import rebuild

SKEWED_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += SKEW;
  return result;
}"""


@pytest.fixture
def c(start_cluster):
    return start_cluster(hosts=3, racks=3, lease_members=1, backups=True)


@pytest.fixture
def store(c):
    return Store(c.directory / "backup.key", c.directory / "backups")


def pay(cluster, vm, number):
    """Also for a VM whose name has been used before."""
    assert cluster.keel("vm", "send", vm, f"pay {cluster.vm(vm)['id']}/{number}")["reply"] == f"paid {number}"
    await_backups(cluster, vm)


def test_an_option_outranks_its_variable(c, store, tmp_path, monkeypatch):
    create(c, "teller")
    await_backups(c, "teller")
    ruined = shutil.copytree(store.folder, tmp_path / "ruined", ignore=shutil.ignore_patterns(".*"))
    for file in ruined.glob("*/9*"):
        file.write_bytes(b"damaged")
    monkeypatch.setenv("KEEL_BACKUP_STORE", str(store.folder))
    for command in (["verify"], ["list"], ["prune", "--before=0s"]):
        assert store.of_one(*command, "teller", store=ruined, exits=FAILED)["reason"] == "object_damaged"


def test_a_restore_never_touches_an_earlier_copy_that_has_run(c, store):
    create(c, "teller", "release=1")
    pay(c, "teller", 1)
    c.keel("vm", "delete", "teller")

    def restore(**options):
        return store.of_one("restore", "teller", into=c, replace=True, start=True, **options)

    restore()
    c.keel("vm", "label", "teller", "release=2")
    pay(c, "teller", 2)
    assert restore().get("has_run")
    c.keel("vm", "stop", "teller")
    for at in ("0s", None):
        assert "already a VM" in restore(at=at, exits=FAILED)["message"]
    assert (c.vm("teller")["state"], c.vm("teller")["labels"]) == ("stopped", {"release": "2"})


def test_a_suffix_leaves_out_only_the_copies_that_it_made(c, store):
    for name in ("shard", "shard-2", "teller"):
        create(c, name)
        then = pay_and_back_up(c, name, 1)
    assert store.run("restore", "name=*", "--suffix=-2", into=c, at=then, exits=FAILED)["failed"] == [
        "shard", "shard-2"]


def test_a_damaged_newest_object_leaves_advice_and_the_history(c, store):
    vm = create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    pay_and_back_up(c, "teller", 2)
    c.dev("kill", *c.hosts)
    objects(store, vm)[-1].write_bytes(b"damaged")
    [_, earlier] = store.of_one("verify", "teller", exits=FAILED)["message"].split("Try --at ")
    store.run("verify", "teller", at=earlier)
    assert "instants since" in store.of_one("list", history=True, exits=FAILED)["message"]


def successor_of(old, start_cluster):
    """A new cluster with the same store."""
    settings = (old.directory / "servers/h1/keeld.toml").read_text()
    table = "\n[backup]" + settings.partition("[backup]")[2].partition("\n[")[0] + "\n"
    old.dev("kill", *old.hosts, "bank")
    new = start_cluster(hosts=3, racks=3, lease_members=1)
    new.dev("kill", "bank")
    shutil.rmtree(new.servers["bank"]["data"])
    shutil.copytree(old.servers["bank"]["data"], new.servers["bank"]["data"])
    new.dev("restart", "bank")
    new.add_settings(table)
    return new


def test_a_name_means_the_successors_vm_although_its_marks_are_lost(c, store, start_cluster):
    create(c, "teller")
    pay(c, "teller", 1)
    new = successor_of(c, start_cluster)
    store.run("restore", "teller", into=new, replace=True, start=True)
    pay(new, "teller", 2)
    vm = new.vm("teller")
    shutil.rmtree(store.folder / f"teller.{vm['id']}")
    new.keel("backup", "base", "teller")
    assert store.of_one("verify", "name=*")["id"] == vm["id"]
    assert books_in(store, new, "teller") == "sound 2"


@pytest.mark.parametrize("suffix", ["", "-2"])
def test_deleting_a_held_copy_ends_the_original_that_it_replaced(c, store, start_cluster, suffix):
    for name in ("replaced", "tried"):
        create(c, name)
        then = pay_and_back_up(c, name, 1)
    assert c.send("replaced", "pay later") == "paid 2"
    new = successor_of(c, start_cluster)
    for name in ("tried", "replaced"):
        store.run("restore", name, *[f"--suffix={suffix}"] * bool(suffix), into=new, at=then,
                  replace=name == "replaced", exits=REFUSED)
        new.keel("vm", "delete", name + suffix)
    wait_for(lambda: store.of_one("list", "replaced")["deleted"], "the original's mark", 15)
    assert store.of_one("verify", "name=*")["name"] == "tried"


def test_deleting_a_copy_leaves_the_backups_of_an_original_that_exists(c, store, tmp_path):
    for name in ("teller", "lost"):
        create(c, name)
        c.keel("vm", "export", name, tmp_path / name)
        pay_and_back_up(c, name, 1)
    # Hosts mark in turn, so the second original's mark shows that they are past the first.
    for name in ("teller", "lost"):
        c.keel("vm", "import", name + "-2", tmp_path / name)
        c.wait_for_vm(name + "-2", lambda vm: vm["protected"])
        assert review(c, name + "-2", "--replace")["held"]
    c.keel("vm", "delete", "teller-2")
    c.keel("vm", "delete", "lost", accept_loss=True)
    c.keel("vm", "delete", "lost-2")
    wait_for(lambda: list(store.folder.glob("lost.*/0-aside-*")), "the mark that the copy causes")
    store.run("prune", "name=*", before="0s", deleted=True)
    assert store.of_one("verify", "name=*")["name"] == "teller"


@pytest.mark.parametrize("accepted", [False, True])
def test_a_prune_keeps_a_lost_original_whose_copy_never_ran(c, store, start_cluster, accepted):
    original = create(c, "teller")
    then = pay_and_back_up(c, "teller", 1)
    pay_and_back_up(c, "teller", 2)
    new = successor_of(c, start_cluster)
    store.run("restore", "teller", into=new, at=then, replace=True, exits=REFUSED)
    if accepted:  # So it has backups of its own.
        new.keel("vm", "accept", "teller", listed=True)
        await_backups(new, "teller")
    new.keel("vm", "delete", "teller")
    wait_for(lambda: all(vm["deleted"] for vm in store.run("list")["vms"]), "the marks")
    new.dev("kill", *new.hosts)  # A later host's mark would move the time.
    store.run("prune", "teller", before="0s", deleted=True)
    assert store.of_one("verify", "teller")["id"] == original["id"]
    store.run("prune", "teller", before="0s", deleted=True, id=original["id"])
    assert not objects(store, original)


def test_a_prune_drops_an_original_of_a_lost_cluster_once_its_copy_is_deleted(c, store, start_cluster):
    original = create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    new = successor_of(c, start_cluster)
    store.run("restore", "teller", into=new, replace=True, start=True)
    await_backups(new, "teller")
    store.run("prune", "teller", before=datetime.now(timezone.utc).isoformat(), deleted=True)
    assert objects(store, original)
    new.keel("vm", "delete", "teller")
    wait_for(lambda: all(vm["deleted"] for vm in store.run("list")["vms"]), "the marks of both", 15)
    new.dev("kill", *new.hosts)  # A later host's mark would move the time.
    store.run("prune", "teller", before=datetime.now(timezone.utc).isoformat(), deleted=True)
    assert not objects(store, original)


def test_a_prune_drops_such_an_original_if_its_copy_had_another_name(c, store, start_cluster):
    original = create(c, "teller")
    pay_and_back_up(c, "teller", 1)
    new = successor_of(c, start_cluster)
    store.run("restore", "teller", "--suffix=-2", into=new, replace=True, start=True)
    await_backups(new, "teller-2")
    new.keel("vm", "delete", "teller-2")
    wait_for(lambda: all(vm["deleted"] for vm in store.run("list")["vms"]), "the marks of both", 15)
    new.dev("kill", *new.hosts)  # A later host's mark would move the time.
    store.run("prune", "teller", before=datetime.now(timezone.utc).isoformat(), deleted=True)
    assert not objects(store, original)


def test_a_bulk_restore_leaves_out_an_original_whose_renamed_copy_was_pruned(c, store, start_cluster):
    for name in ("teller", "payroll"):
        create(c, name)
        then = pay_and_back_up(c, name, 1)
    assert c.send("payroll", "pay later") == "paid 2"
    second = successor_of(c, start_cluster)
    store.run("restore", "name=*", "--suffix=-2", into=second, at=then, replace=True, start=True,
              exits=REFUSED)
    second.keel("vm", "accept", "payroll-2", listed=True)
    pay(second, "payroll-2", 2)
    second.keel("vm", "delete", "payroll-2")
    wait_for(lambda: store.of_one("list", "payroll-2")["deleted"], "the deletion's mark", 15)
    pay(second, "teller-2", 2)
    store.run("prune", "name=*", before=datetime.now(timezone.utc).isoformat(), deleted=True)
    third = successor_of(second, start_cluster)
    # The teller's original comes too, since its copy was never deleted, and is held.
    restored = store.run("restore", "name=*", into=third, replace=True, start=True, exits=REFUSED)["vms"]
    assert {vm["name"]: vm["held"] for vm in restored} == {"teller": True, "teller-2": False}


def lose_lease_store(cluster):
    """No host remembers a record either."""
    cluster.dev("kill", *(host for host in cluster.hosts if cluster.server(host)["state"] == "up"))
    cluster.dev("kill", "lease-store", wipe=True)
    cluster.dev("heal")
    rebuild(cluster)


@pytest.mark.no_stand_ins
def test_a_prune_keeps_a_deleted_vm_that_came_back(start_cluster):
    c = start_cluster(hosts=4, lease_members=1, backups=True)
    store = Store(c.directory / "backup.key", c.directory / "backups")
    vm = c.create_vm("teller", "bookkeeper", disk_mib=1, hosts=["h2", "h3", "h4"])
    pay(c, "teller", 1)
    c.dev("kill", "h2", "h3", "h4")
    c.keel("vm", "delete", "teller", accept_loss=True)
    wait_for(lambda: store.of_one("list")["deleted"], "the deletion's mark")
    lose_lease_store(c)
    c.keel("vm", "start", "teller")
    pay(c, "teller", 2)
    newest = objects(store, vm)[-1]
    store.run("prune", "teller", before="0s", deleted=True)
    assert newest.exists()
    assert books_in(store, c, "name=*") == "sound 2"


def test_labels_and_so_backups_outlast_a_lease_store_that_has_lost_them(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    store = Store(tmp_path / "key", tmp_path / "store")
    store.folder.mkdir()
    c.add_settings(store.make_key() + 'select = "app=pay"\n')
    create(c, "teller", "app=test")
    c.keel("vm", "label", "teller", "app=pay")
    await_backups(c, "teller")
    lose_lease_store(c)
    assert c.wait_until_protected("teller")["labels"] == {"app": "pay"}
    pay(c, "teller", 1)
    assert books_in(store, c, "app=pay") == "sound 1"


@pytest.mark.network_faults
def test_senders_that_are_cut_from_the_lease_store_have_the_present_hostnames(c, store):
    def stored():
        return set(store.of_one("list")["hostnames"])

    create(c, "teller")
    c.keel("vm", "grow", "teller", key_room=8)
    via = [await_backups(c, "teller")["teller"]["primary"]]
    assert c.call("POST", "/v1/vms/teller/expose?hostname=old.example", b"{}", via, 5).status == 200
    wait_for(lambda: stored() == {"old.example"}, "the first hostname")
    c.dev("partition", *set(c.hosts) - set(via), from_="lease-store")
    assert c.call("POST", "/v1/vms/teller/expose?hostname=new.example", b"{}", via, 5).status == 200
    assert c.call("POST", "/v1/vms/teller/unexpose?hostname=old.example", b"", via, 5).status == 200
    wait_for(lambda: stored() == {"new.example"}, "the second hostname")


@pytest.mark.parametrize("skew", [-600, 600])
def test_one_wrong_clock_changes_no_instant_prune_or_lag(c, store, skew, tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", f"-DSKEW={skew}", "-xc", "-", "-o", tmp_path / "clock.so"],
                   input=SKEWED_CLOCK, text=True, check=True)
    restart_with(c, "h2", f"env LD_PRELOAD={tmp_path}/clock.so ASAN_OPTIONS=verify_asan_link_order=0")
    names = [f"teller{number}" for number in range(6)]  # So that h2 is asked to send some.

    def pay_each(number):
        for name in names:
            assert c.send(name, f"pay {name}/{number}") == f"paid {number}"

    for name in names:
        c.create_vm(name, "bookkeeper", disk_mib=1, hosts=c.hosts)
    pay_each(1)
    await_backups(c, *names)
    then = datetime.now(timezone.utc).isoformat()
    pay_each(2)
    c.keel("backup", "base", "name=*")
    assert [vm["objects"] for vm in store.run("prune", "name=*", before="5m")["vms"]] == [0] * len(names)
    for name in names:
        assert books_in(store, c, name, at=then) == "sound 1"

    store.folder.rename(c.directory / "away")
    pay_each(3)
    for name in names:
        assert c.wait_for_vm(name, lambda vm: vm["backup"]["lag_s"] > 2)["backup"]["lag_s"] < 300
