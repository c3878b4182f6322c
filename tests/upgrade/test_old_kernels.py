"""A service that release 0.2.0 loaded keeps that release's kernel on this one's hosts."""

import pytest

from harness import BUILD, CommandFailed
from test_services import Service, program  # noqa: F401
from upgrade.servers import Site, erase_data, released_build, write_folders

OPTIONS = ("--env", "LISTEN=:8080", "--timeout", 120)


@pytest.fixture
def old(tmp_path, program):  # noqa: F811
    directory, released = tmp_path / "prod", released_build("0.2.0")
    write_folders(released / "bin/keel", directory)
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            service = Service(site.cluster, program, *OPTIONS)
            assert service.swap(number=0, key="alice", value="100")[0] == 200
        with Site.open(directory, BUILD) as site:
            site.cluster.numbers = service.cluster.numbers
            service.cluster = site.cluster
            site.start_all()
            yield service
    finally:
        erase_data(directory)


def test_large_replies_wait_for_a_new_kernel(old):
    def error(service, size):
        return service.ask(path=f"/receipt?bytes={size}").headers["Keel-Error"]
    new = Service(old.cluster, old.program, *OPTIONS)
    assert error(new, 20000) is None
    assert (error(old, 16000), error(old, 20000)) == (None, "too-large")


def test_a_vm_that_was_stopped_through_the_upgrade_is_marked(tmp_path, program):  # noqa: F811
    directory, released = tmp_path / "prod", released_build("0.2.0")
    write_folders(released / "bin/keel", directory)
    try:
        with Site.open(directory, released) as site:
            site.start_all()
            name = Service(site.cluster, program, *OPTIONS).name
            site.cluster.keel("vm", "stop", name)
        with Site.open(directory, BUILD) as site:
            site.start_all()
            assert site.cluster.wait_for_vm(name, lambda vm: vm["state"] == "stopped")["old_kernel"]
    finally:
        erase_data(directory)


def test_an_upgrade_does_not_end_while_a_service_has_the_first_kernel(old):
    keel = old.cluster.keel
    new = Service(old.cluster, old.program, *OPTIONS)
    for state in ("running", "stopped"):
        old.cluster.wait_for_vm(old.name, lambda vm: vm["state"] == state and vm["old_kernel"])
        with pytest.raises(CommandFailed, match=f"restart them first: {old.name}\\b") as refusal:
            keel("host", "raise-level")
        assert new.name not in str(refusal.value) and keel("status")["versions"]["level"] == 6
        keel("vm", "stop", old.name)
    keel("vm", "start", old.name)
    keel("vm", "restart", old.name, "--reconciles", program=old.program)
    assert keel("host", "raise-level") == {"level": 9}
    assert old.swap(number=0, key="carol", value="100")[0] == 200
    assert old.json(path="/many?count=5000&at_once=64").keys() == {"200", "409"}
    assert old.swap(number=0, key="bob", value="100")[0] != 200  # As the old kernel answered.
