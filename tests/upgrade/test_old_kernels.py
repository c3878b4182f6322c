"""A service that release 0.2.0 loaded keeps that release's kernel on this one's hosts."""

import pytest

from harness import CommandFailed
from test_services import Service, program  # noqa: F401
from upgrade import veteran
from upgrade.stored import after
from upgrade.test_rolling import level
from upgrade.veteran import Veteran

OPTIONS = ("--env", "LISTEN=:8080", "--timeout", 120)


def first_kernels(site, folder):
    old = veteran.create(site, folder, "old", *OPTIONS[:2])
    assert old.ask("/swap", b"number=0&key=alice&value=100").body == b"200"
    veteran.create(site, folder, "stopped")
    site.keel("vm", "stop", "stopped")


pytestmark = after(first_kernels, "0.2.0")


def test_large_replies_wait_for_a_new_kernel(lifted, program):  # noqa: F811
    def error(service, size):
        return service.ask(path=f"/receipt?bytes={size}").headers["Keel-Error"]
    old, new = Veteran(lifted.cluster, "old"), Service(lifted.cluster, program, *OPTIONS)
    assert error(new, 20000) is None
    assert (error(old, 16000), error(old, 20000)) == (None, "too-large")


def test_a_vm_that_was_stopped_through_the_upgrade_is_marked(lifted):
    assert lifted.cluster.wait_for_vm("stopped", lambda vm: vm["state"] == "stopped")["old_kernel"]


def test_an_upgrade_does_not_end_while_a_service_has_the_first_kernel(lifted, program):  # noqa: F811
    c = lifted.cluster
    c.keel("vm", "delete", "stopped", accept_loss=True)
    service = Service(c, program, *OPTIONS)
    for state in ("running", "stopped"):
        c.wait_for_vm("old", lambda vm: vm["state"] == state and vm["old_kernel"])
        with pytest.raises(CommandFailed, match="restart them first: old\\b") as refusal:
            c.keel("host", "raise-level")
        assert service.name not in str(refusal.value) and level(c) == 8
        c.keel("vm", "stop", "old")
    c.keel("vm", "start", "old")
    c.keel("vm", "restart", "old", "--reconciles", program=program)
    assert c.keel("host", "raise-level") == {"level": 10}
    service.name = "old"  # It runs that program now.
    assert service.swap(number=0, key="carol", value="100")[0] == 200
    assert service.json(path="/many?count=5000&at_once=64").keys() == {"200", "409"}
    assert service.swap(number=0, key="bob", value="100")[0] != 200  # As the old kernel answered.
