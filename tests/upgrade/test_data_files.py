"""A store of release 0.6.0 takes several data files once the level has risen, and 0.6.0 then refuses it."""

import pytest

from harness import BUILD, wait_for
from upgrade.servers import H1, HOSTS, Site, erase_data, released_build, write_folders
from upgrade.test_place import MEMBERS, pay


@pytest.fixture
def site(tmp_path):
    released = released_build("0.6.0")
    write_folders(released / "bin/keel", tmp_path / "prod")
    try:
        with Site.open(tmp_path / "prod", released) as site:
            site.start_all()
            site.cluster.create_vm("vm", guest=released / "guests/settle", hosts=MEMBERS)
            yield site
    finally:
        erase_data(tmp_path / "prod")


def reboot(site, build):
    site.crash(*(host for host in HOSTS if host in site.processes))
    site.installed |= dict.fromkeys(HOSTS, build)
    site.start(*HOSTS)


def test_a_host_can_go_back_until_its_store_has_several_files(site):
    folder = site.folder(H1) / "data"
    for number, build in enumerate((BUILD, site.build, BUILD), start=1):
        reboot(site, build)
        pay(site, number)
    assert [file.name for file in folder.glob("data*")] == ["data"]

    for host in HOSTS:
        assert site.await_start(host)
    site.cluster.keel("host", "raise-level")
    wait_for((folder / "data-7").exists, "h1 to hear of the level")  # Until then, it only grows `data`.
    site.cluster.create_vm("bulk", guest="probe", memory_mib=96, hosts=MEMBERS)
    site.cluster.send("bulk", "scribble 0 20000 1 4096 1")
    digest = site.cluster.send("bulk", "digest 0 20000")
    wait_for(lambda: sum(file.stat().st_size > 0 for file in folder.glob("data*")) == 8, "eight files in use")

    site.crash(*HOSTS)
    before = {file: file.read_bytes() for file in folder.iterdir()}
    site.installed[H1] = site.build
    site.start(H1)
    wait_for(lambda: "is of format version 5" in (site.folder(H1) / "output.log").read_text(), "a refusal")
    site.crash(H1)
    assert {file: file.read_bytes() for file in folder.iterdir()} == before

    reboot(site, BUILD)
    pay(site, 4)
    assert site.cluster.send("bulk", "digest 0 20000", patience=20) == digest
    assert len(site.cluster.events(kind="disk_renewed")) == 4  # When the four hosts were new.
