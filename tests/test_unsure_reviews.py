"""A VM is held for as long as nobody can say whether it has a copy that runs."""

import re

import pytest

from harness import wait_for
from https_receiver import Receiver
from test_copy_reviews import recover_from, review
from test_old_lease_store import wait_until_status_says_why
from test_restart import keel
from test_services import Service
from test_vm_outlets import callee_program  # noqa: F401


@pytest.fixture
def c(start_cluster, tmp_path):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1, stand_ins=False)
    with Receiver(cluster, tmp_path) as receiver:
        receiver.add_outlets()
        yield cluster


@pytest.fixture
def vm(c, callee_program):  # noqa: F811
    name = Service(c, callee_program, "--memory", 128, "--outlet", "plain").name
    c.wait_until_protected(name)
    return name


def remove_the_bank(c):
    """The lease store alone then knows of copies."""
    for config in c.directory.glob("servers/*/keeld.toml"):
        config.write_text(re.sub(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text()))
    c.add_settings("")


def rebuild_from(c, snapshot):
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store")
    wait_until_status_says_why(c, "h1")
    wait_for(lambda: keel(c, "lease-store", "rebuild").returncode == 0, "a rebuild")


def test_a_recovered_vm_is_held_while_a_bank_is_silent(c, vm):
    assert recover_from(c, vm, "h3")["held_for_calls"]
    c.wait_for_vm(vm, lambda shown: shown["protected"])
    c.dev("kill", "bank")
    report = review(c, vm, "--calls")
    c.dev("restart", "bank")
    assert report["held"] and "has not said whether" in str(report), report
    wait_for(lambda: not review(c, vm, "--calls")["held"], "the bank to answer")


def test_a_recovered_vm_is_held_after_a_rebuild(c, vm):
    remove_the_bank(c)
    c.wait_until_protected(vm)
    rebuild_from(c, c.dev("snapshot", "lease-store")["snapshot"])
    c.wait_until_protected(vm)
    assert recover_from(c, vm, "h3")["held_for_calls"]
    report = review(c, vm, "--calls")
    assert report["held"] and "may have forgotten a copy" in str(report), report
    assert not review(c, vm, "--calls", "--beside-original")["held"]


def test_a_second_copy_is_held_though_a_rebuilt_store_has_forgotten_the_first(c, vm, tmp_path):
    def review_new_copy(name):
        c.keel("vm", "import", name, tmp_path / "export")
        c.wait_for_vm(name, lambda shown: shown["protected"])
        return review(c, name, "--calls")

    remove_the_bank(c)
    c.wait_until_protected(vm)
    c.keel("vm", "export", vm, tmp_path / "export")
    c.keel("vm", "delete", vm)
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    assert not review_new_copy("first")["held"]
    rebuild_from(c, snapshot)
    report = review_new_copy("second")
    assert report["held"] and "may have forgotten another copy" in str(report), report
    assert not review(c, "second", "--calls", "--beside-original")["held"]
