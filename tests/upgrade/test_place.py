"""A store of release 0.4.0 gets its place at the upgrade."""

from harness import wait_for
from harness.cluster import run
from upgrade.servers import H1, H2, H3, SERVERS
from upgrade.stored import after, guest

MEMBERS = [H1, H2, H3]


def pay(site, number):
    assert site.cluster.send("vm", f"settle key-{number} paid", patience=20) == f"settled {number}"


def in_each_folder(site, commands):
    for host in MEMBERS:
        run("sh", "-ec", f"cd '{site.folder(host)}'; {commands}")


def stale_copies(site, folder):
    site.keel("vm", "create", "vm", "--program", guest(folder, "settle", site.build), "--hosts",
              ",".join(MEMBERS))
    site.crash(*MEMBERS)
    in_each_folder(site, "cp -a data bare")
    site.start(*MEMBERS)
    pay(site, 1)


@after(stale_copies, "0.4.0")
def test_what_an_earlier_release_left_in_the_bare_folder_does_not_become_the_place(crashed):
    in_each_folder(crashed, "mv data volume; mv bare data")
    crashed.start(*SERVERS)
    for host in MEMBERS:
        log = crashed.folder(host) / "output.log"
        wait_for(lambda: "is not where this host last kept its store" in log.read_text(), f"{host} to wait")
    in_each_folder(crashed, "mv data bare; mv volume data")
    pay(crashed, 2)
    assert crashed.cluster.events(kind="disk_renewed") == []
