"""What an original may still do once a copy has replaced it."""

import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.connections import create_redis, tunnel
from https_receiver import Receiver
from open_bugs import open_bug
from test_copy_reviews import review
from test_old_lease_store import wait_until_status_says_why
from test_restart import REFUSED, keel
from test_services import Service
from test_vm_outlets import Pair, callee_program, program  # noqa: F401


def declare_lost(cluster, *hosts):
    for host in hosts:
        wait_for(lambda: keel(cluster, "host", "lost", host, "--accept-loss").returncode == 0, "its loss")


def test_a_restored_caller_books_nothing_at_a_replaced_callee(
        start_cluster, program, callee_program):  # noqa: F811
    cluster = start_cluster(hosts=3, racks=3, lease_members=1, backups=True)
    pair = Pair(cluster, program, callee_program)
    teller, ledger = pair.caller.name, pair.callee.name
    assert pair.call("/?tag=early").verdict == (200,)
    for vm in (ledger, teller):
        cluster.keel("backup", "base", vm)
    cluster.keel("vm", "delete", teller, accept_loss=True)
    store = "--key", cluster.directory / "backup.key", "--store", cluster.directory / "backups"
    for vm in (ledger, teller):
        done = keel(cluster, "backup", "restore", vm, *store, "--suffix=-2", "--replace", "--withdrawn",
                    "--start")
        assert done.returncode == 0 or "are held" in done.stderr, done.stderr
    for service in (pair.callee, pair.caller):
        service.name += "-2"
        cluster.keel("vm", "accept", service.name, listed=True, calls=True)
    with ThreadPoolExecutor() as pool:
        late = pool.submit(pair.call, "/?tag=late")
        advice = f"replaced by its copy {ledger}-2"
        cluster.wait_for_vm(pair.caller.name, lambda vm: late.done() or advice in vm["reason"])
        cluster.keel("vm", "delete", ledger, accept_loss=True)
        assert late.result().verdict == (503, "not-sent")


def test_a_replaced_original_stays_closed_through_a_rebuild(
        start_cluster, callee_program, tmp_path):  # noqa: F811
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    with Receiver(c, tmp_path) as receiver:  # A host needs some outlet.
        receiver.add_outlets()
    for config in c.directory.glob("servers/*/keeld.toml"):  # A bank's fence would halt the original.
        config.write_text(re.sub(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text()))
    c.add_settings("")
    ledger = Service(c, callee_program, "--memory", 128, "--outlet", "plain").name

    def ask(vm, number):
        try:
            return str(c.call("PUT", f"/v1/vms/{vm}/inbox/west/{number}", timeout=8).status)
        except TimeoutError as refusal:
            return str(refusal)

    def copy_as(name):
        c.keel("vm", "export", ledger, tmp_path / name)
        c.keel("vm", "import", name, tmp_path / name)
        c.wait_for_vm(name, lambda vm: vm["protected"])

    assert ask(ledger, 1) == "200"
    copy_as("copy")
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    assert not review(c, "copy", "--replace", "--withdrawn", "--calls")["held"]
    assert "replaced by its copy" in ask(ledger, 2)
    c.dev("kill", *c.hosts)
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store", *c.hosts)
    wait_until_status_says_why(c, "h1")
    wait_for(lambda: keel(c, "lease-store", "rebuild").returncode == 0, "a rebuild")
    c.wait_until_protected(ledger)
    assert "replaced by its copy" in ask(ledger, 2)

    copy_as("later")
    assert not review(c, "later", "--beside-original", "--calls")["held"]
    c.keel("vm", "start", "later")
    assert ask("later", 2) == "200", "a copy must not inherit the mark"


@pytest.mark.parametrize("deleted", [False, True])
def test_an_original_that_was_replaced_while_paused_stays_closed_through_a_rebuild(
        start_cluster, callee_program, tmp_path, deleted):  # noqa: F811
    c = start_cluster(hosts=6, racks=3, lease_members=1)
    with Receiver(c, tmp_path) as receiver:  # A host needs some outlet.
        receiver.add_outlets()
    for config in c.directory.glob("servers/*/keeld.toml"):  # A bank's fence would halt the original.
        config.write_text(re.sub(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text()))
    c.add_settings("")
    ledger = Service(c, callee_program, "--memory", 128, "--outlet", "plain", "--hosts", "h4,h5,h6").name
    c.wait_until_protected(ledger)
    c.keel("vm", "export", ledger, tmp_path / "export")
    c.keel("vm", "import", "copy", tmp_path / "export", "--hosts", "h1,h2,h3")
    c.wait_for_vm("copy", lambda vm: vm["protected"])
    c.dev("kill", "h4", "h5", "h6")
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    c.keel("vm", "delete", ledger, accept_loss=True) if deleted else declare_lost(c, "h4", "h5", "h6")
    assert not review(c, "copy", "--replace", "--withdrawn", "--calls")["held"]
    c.keel("vm", "start", "copy")
    c.dev("kill", "h1", "h2", "h3")
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store", *c.hosts)
    wait_until_status_says_why(c, "h1")
    wait_for(lambda: keel(c, "lease-store", "rebuild").returncode == 0, "a rebuild")
    c.keel("vm", "start", "copy")
    c.wait_until_protected(ledger)
    assert c.call("PUT", "/v1/vms/copy/inbox/west/1").status == 200
    with pytest.raises(TimeoutError, match="replaced by its copy"):  # A closed VM keeps its callers waiting.
        c.call("PUT", f"/v1/vms/{ledger}/inbox/west/1", timeout=8)


def test_so_does_one_that_no_copy_lists(start_cluster, callee_program, tmp_path):  # noqa: F811
    c = start_cluster(hosts=6, racks=3, lease_members=1)
    with Receiver(c, tmp_path) as receiver:  # A host needs some outlet.
        receiver.add_outlets()
    for config in c.directory.glob("servers/*/keeld.toml"):  # A bank's fence would halt the original.
        config.write_text(re.sub(r"\[outlet\]\nkind.*\naddresses.*\n", "", config.read_text()))
    c.add_settings("")
    ledger = Service(c, callee_program, "--memory", 128, "--outlet", "plain", "--hosts", "h4,h5,h6").name
    c.wait_until_protected(ledger)

    def copy(source, name):
        c.keel("vm", "export", source, tmp_path / name)
        c.keel("vm", "import", name, tmp_path / name, "--hosts", "h1,h2,h3")
        c.wait_for_vm(name, lambda vm: vm["protected"])
        return name

    def accept(vm, *options):
        assert not c.keel("vm", "accept", vm, "--calls", *options)["held"]

    copy(ledger, "copy")
    c.dev("kill", "h4", "h5", "h6")
    snapshot = c.dev("snapshot", "lease-store")["snapshot"]
    declare_lost(c, "h4", "h5", "h6")
    accept("copy", "--replace", "--withdrawn")
    c.keel("vm", "start", "copy")
    heir = copy("copy", "third")
    accept(heir, "--beside-original")
    c.keel("vm", "delete", "copy", accept_loss=True)
    accept(heir)
    c.keel("vm", "start", heir)
    assert c.call("PUT", f"/v1/vms/{heir}/inbox/west/1").status == 200
    c.dev("kill", "h1", "h2", "h3")
    c.dev("kill", "lease-store", restore=snapshot, by_etcd=True)
    c.dev("restart", "lease-store", *c.hosts)
    wait_until_status_says_why(c, "h1")
    wait_for(lambda: keel(c, "lease-store", "rebuild").returncode == 0, "a rebuild")
    c.keel("vm", "start", heir)
    c.wait_until_protected(ledger)
    try:
        answer = c.call("PUT", f"/v1/vms/{ledger}/inbox/west/1", timeout=8).status
    except TimeoutError as refusal:  # A closed VM keeps its callers waiting.
        answer = refusal
    assert "replaced by its copy" in str(answer)


def test_a_replaced_original_confirms_nothing_over_tcp(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    create_redis(c, "ledger", tmp_path / "root", "--listen", 6379)

    def books(connection):
        with suppress(ConnectionError):
            connection.sendall(b"INCR entries\r\n")
            return connection.recv(100)

    def lets_in():
        with suppress(CommandFailed), tunnel(c, "ledger", 6379):
            return True

    with tunnel(c, "ledger", 6379) as way, socket.create_connection(way.ports[6379], 30) as connection:
        assert books(connection) == b":1\r\n"
        c.keel("vm", "export", "ledger", tmp_path / "export")
        c.keel("vm", "import", "copy", tmp_path / "export")
        c.wait_for_vm("copy", lambda vm: vm["protected"])
        assert not review(c, "copy", "--replace", "--withdrawn", "--calls")["held"]
        assert not books(connection)
    assert "replaced by its copy" in c.vm("ledger")["reason"]
    wait_for(lambda: not lets_in(), "every host to refuse tunnels")
    c.dev("kill", c.wait_until_protected("ledger")["primary"])
    c.wait_for_vm("ledger", lambda vm: vm["generation"] > 1 and "replaced by its copy" in vm["reason"])
    assert not lets_in()


def cut_off_an_original(start_cluster, tmp_path):
    c = start_cluster(hosts=6, racks=3, lease_members=1)
    c.keel("vm", "create", "ledger", "--program", BUILD / "guests/bookkeeper", "--disk", 1,
           "--hosts", "h4,h5,h6")
    primary = c.wait_until_protected("ledger")["primary"]
    far = [primary, min({"h4", "h5", "h6"} - {primary})]
    c.keel("vm", "export", "ledger", tmp_path / "export")
    c.keel("vm", "import", "copy", tmp_path / "export", "--hosts", "h1,h2,h3")
    c.wait_for_vm("copy", lambda vm: vm["protected"])
    c.dev("partition", *far)
    return c, far


def check_that_the_command_refuses(cluster, far):
    refused = keel(cluster, "vm", "accept", "copy", "--replace")
    assert refused.returncode == REFUSED and all(host in refused.stderr for host in far), refused


@open_bug("a command that first asks a host which is cut off waits there for its whole timeout", race=True)
@pytest.mark.network_faults
def test_the_command_refuses_whichever_host_it_asks_first(start_cluster, tmp_path):
    check_that_the_command_refuses(*cut_off_an_original(start_cluster, tmp_path))


@pytest.mark.network_faults
@pytest.mark.parametrize("remedy", ["heal", "lose"])
def test_no_copy_replaces_an_original_whose_hosts_are_cut_off(start_cluster, tmp_path, remedy):
    c, far = cut_off_an_original(start_cluster, tmp_path)

    def accept(query):  # A command could ask a host that is cut off, and so cannot reach the copy.
        answer = c.call("POST", "/v1/vms/copy/accept" + query, via=["h1"], timeout=60)
        return answer.status, json.loads(answer.body)

    status, refusal = accept("?replace=true")
    assert (status, refusal.get("reason")) == (409, "original_unaware"), refusal
    assert all(host in refusal["message"] for host in far) and accept("")[1]["held"]
    if remedy == "heal":
        c.dev("heal")
        c.wait_for_vm("ledger", lambda vm: "replaced by its copy" in vm["reason"] or vm["state"] == "halted")
    else:
        c.dev("kill", *far)
        check_that_the_command_refuses(c, far)
        declare_lost(c, *far)
    assert not review(c, "copy", "--replace")["held"]
