"""Backups while hosts of 0.5.0 and of this build take turns."""

import itertools
import json

from backup_store import Store, await_backups
from harness import BUILD
from harness.cluster import flags, run
from test_backups import objects, pay_and_back_up
from upgrade.servers import HOSTS, Site, erase_data, released_build, write_folders


def test_each_release_goes_on_from_the_others_objects_and_both_can_read_them(tmp_path):
    directory, released = tmp_path / "prod", released_build("0.5.0")
    write_folders(released / "bin/keel", directory)
    store = Store(tmp_path / "key", tmp_path / "store")
    store.folder.mkdir()
    table = store.make_key()
    for host in HOSTS:
        with open(directory / "servers" / host / "keeld.toml", "a") as settings:
            settings.write(table)
    numbers = itertools.count(1)
    try:
        with Site.open(directory, released) as site:
            c = site.cluster
            site.start_all()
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

            def verify():
                due = c.vm("teller")["backup"]["checkpoint"]
                for build in (released, BUILD):
                    said = run(build / "bin/keel", "--json", "backup", "verify", "teller", "--all",
                               *flags(store.options))
                    assert json.loads(said)["vms"][0]["instant"]["checkpoint"] >= due

            def fresh_starts():
                return [file for file in objects(store, vm) if not file.name.split("-")[-2]]

            def replace_base():
                before = c.vm("teller")["backup"]["base"]
                assert c.keel("backup", "base", "teller")["base"] > before

            assert (vm["primary"], pay()) == (HOSTS[0], released)
            first = fresh_starts()
            for build in (BUILD, released):
                install(build, HOSTS[1:])
                assert pay() == build
                assert fresh_starts() == first
                verify()
                replace_base()
            for hosts in (HOSTS[:1], HOSTS[1:]):
                install(BUILD, hosts)
                c.keel("vm", "move", "teller", to=HOSTS[0])
                pay()
                replace_base()
                verify()
    finally:
        erase_data(directory)
