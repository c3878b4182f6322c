"""A store of release 0.4.0 gets its place at the upgrade, and its host can still go back."""

import pytest

from harness import BUILD, wait_for
from harness.cluster import run
from upgrade.servers import H1, H2, H3, Site, erase_data, released_build, write_folders

MEMBERS = [H1, H2, H3]


@pytest.fixture
def site(tmp_path):
    released = released_build("0.4.0")
    write_folders(released / "bin/keel", tmp_path / "prod")
    try:
        with Site.open(tmp_path / "prod", released) as site:
            site.start_all()
            site.cluster.create_vm("vm", guest=released / "guests/settle", hosts=MEMBERS)
            yield site
    finally:
        erase_data(tmp_path / "prod")


def pay(site, number):
    assert site.cluster.send("vm", f"settle key-{number} paid", patience=20) == f"settled {number}"


def reboot(site, build, meanwhile="true"):
    site.crash(*MEMBERS)
    for host in MEMBERS:
        run("sh", "-ec", f"cd '{site.folder(host)}'; {meanwhile}")
        site.installed[host] = build
    site.start(*MEMBERS)


def await_waiting(site, reason):
    for host in MEMBERS:
        log = site.folder(host) / "output.log"
        wait_for(lambda: reason in log.read_text().splitlines()[-1], f"{host} to wait")


def test_what_an_earlier_release_left_in_the_bare_folder_does_not_become_the_place(site):
    reboot(site, site.build, "cp -a data bare")
    pay(site, 1)
    reboot(site, BUILD, "mv data volume; mv bare data")
    await_waiting(site, "is not where this host last kept its store")
    for host in MEMBERS:
        run("sh", "-ec", f"cd '{site.folder(host)}'; mv data bare; mv volume data")
    pay(site, 2)
    assert len(site.cluster.events(kind="disk_renewed")) == 4  # When the four hosts were new.


def test_hosts_go_back_and_forth_and_their_places_follow(site):
    reboot(site, BUILD)
    pay(site, 1)
    # The old release takes any folder, and leaves the place in its record as it is.
    reboot(site, site.build, "mv data left; cp -a left data; rm data/place")
    pay(site, 2)
    reboot(site, BUILD, "mv data newer; mv left data")
    await_waiting(site, "is not where this host last kept its store")
    reboot(site, BUILD, "mv data left; mv newer data")
    pay(site, 3)
    reboot(site, site.build)
    pay(site, 4)
    reboot(site, BUILD)
    pay(site, 5)
    assert len(site.cluster.events(kind="disk_renewed")) == 4
