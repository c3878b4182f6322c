"""Backups that earlier releases began, and that this build goes on from."""

import itertools
import json

from backup_store import Store, await_backups
from harness import BUILD
from harness.cluster import flags, run
from test_backups import objects, pay_and_back_up
from upgrade.servers import HOSTS
from upgrade.stored import after, from_each_rolling, guest


def store_in(folder):
    return Store(folder / "key", folder / "store")


def start_backups(site, folder, more=""):
    (folder / "store").mkdir()
    table = store_in(folder).make_key()
    (folder / "backup.toml").write_text(table.replace(str(folder), "FOLDER"))
    site.configure(more + table)


def backup_table(folder):
    return (folder / "backup.toml").read_text().replace("FOLDER", str(folder))


def fresh_starts(store, vm):
    return [file for file in objects(store, vm) if not file.name.split("-")[-2]]


def verify(c, store, *builds):
    due = c.vm("teller")["backup"]["checkpoint"]
    for build in builds:
        said = run(build / "bin/keel", "--json", "backup", "verify", "teller", "--all", *flags(store.options))
        assert json.loads(said)["vms"][0]["instant"]["checkpoint"] >= due


def replace_base(c):
    before = c.vm("teller")["backup"]["base"]
    assert c.keel("backup", "base", "teller")["base"] > before


def backed_up(site, folder):
    start_backups(site, folder)
    site.keel("vm", "create", "teller", "--program", guest(folder, "bookkeeper"), "--memory", 16, "--disk", 1,
              "--hosts", ",".join(HOSTS[:3]))
    return [pay_and_back_up(site.cluster, "teller", number) for number in (1, 2)]


@after(backed_up, "0.5.0", "0.6.0", "0.7.0")
def test_this_build_goes_on_from_a_releases_objects_and_restores_them(crashed, tmp_path):
    c, store = crashed.cluster, store_in(tmp_path)
    crashed.configure(backup_table(tmp_path))
    crashed.start_all()
    vm = c.wait_until_protected("teller", timeout=120)
    [first] = fresh_starts(store, vm)
    pay_and_back_up(c, "teller", 3)
    assert fresh_starts(store, vm) == [first]
    verify(c, store, BUILD)
    replace_base(c)
    c.keel("vm", "move", "teller")
    pay_and_back_up(c, "teller", 4)
    verify(c, store, BUILD)
    for paid, time in enumerate(crashed.notes, 1):
        store.run("restore", "teller", f"--suffix=-{paid}", into=c, at=time, drill=True)
        assert c.vm(f"teller-{paid}")["swaps_issued"] == paid


@from_each_rolling
def test_hosts_of_both_releases_go_on_from_each_others_objects_and_both_can_read_them(site, tmp_path):
    c, released, store, numbers = site.cluster, site.build, store_in(tmp_path), itertools.count(1)
    start_backups(site, tmp_path)
    vm = c.create_vm("teller", "bookkeeper", disk_mib=1, hosts=HOSTS[:3])

    def pay():
        """Gives the build that sent it."""
        c.wait_until_protected("teller")
        pay_and_back_up(c, "teller", next(numbers))
        return site.installed.get(c.vm("teller")["backup"]["sender"], released)

    def install(build, hosts):
        for host in hosts:
            site.stop(host)
            site.installed[host] = build
            site.start(host)
            assert site.await_start(host)
            c.wait_until_protected("teller")
            await_backups(c, "teller")

    assert (vm["primary"], pay()) == (HOSTS[0], released)
    first = fresh_starts(store, vm)
    for build in (BUILD, released):
        install(build, HOSTS[1:])
        assert pay() == build
        assert fresh_starts(store, vm) == first
        verify(c, store, released, BUILD)
        replace_base(c)
    for hosts in (HOSTS[:1], HOSTS[1:]):
        install(BUILD, hosts)
        c.keel("vm", "move", "teller", to=HOSTS[0])
        pay()
        replace_base(c)
        verify(c, store, released, BUILD)
