"""Known issues with programs and logs that end too soon."""

from contextlib import suppress

import pytest

from cashier import swapped
from harness import wait_for
from open_bugs import open_bug
from test_gateway import connect
from test_http_outlets import c  # noqa: F401
from test_languages import GO, SOURCES, output
from test_open_disks import BLOCK, MEMBERS, data_of, heal, next_count
from test_restart import REFUSED, keel
from test_services import Service

MB = 10**6


@pytest.fixture(scope="module")
def dawdler(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "dawdler"
    output(GO, "build", "-o", path, SOURCES / "dawdler.go")
    return path


@open_bug("bodies that a service reads after its 202 pile up, and run it out of memory", race=True)
def test_a_service_that_answers_first_gets_to_read_every_confirmed_body(c, dawdler):  # noqa: F811
    service = Service(c, dawdler, "--memory", 64, "--expose", "uploads.example")
    c.wait_until_protected(service.name)
    confirmed = 0
    with suppress(TimeoutError), connect(c) as link:
        link.timeout = 15
        for _ in range(70):
            link.request("POST", "/upload?8s", b"x" * MB, {"Host": "uploads.example"})
            answer = link.getresponse()
            answer.read()
            if answer.status != 202:
                break
            confirmed += 1
    assert confirmed and c.vm(service.name)["state"] == "running", (confirmed, c.vm(service.name)["reason"])
    wait_for(lambda: keel(c, "vm", "logs", service.name).stdout.count(f"read {MB}") == confirmed, "the reads")


@open_bug("a delete ends a worker that is still computing between the swaps of a transfer", race=True)
def test_a_delete_leaves_no_transfer_half_made(c, tmp_path):  # noqa: F811
    program = tmp_path / "transferrer"
    output("cc", "-O2", "-static", "-I", SOURCES / "../../include", "-o", program, SOURCES / "transferrer.c")
    c.keel("vm", "create", "worker", "--program", program, "--", 8)
    assert c.send("worker", "transfer") == "accepted"
    wait_for(lambda: swapped(c), "the debit")
    assert keel(c, "vm", "delete", "worker").returncode == REFUSED or swapped(c) == ["debit", "credit"]


@open_bug("a log with a lost frame shows no length, so one old disk beside it undoes commits", race=True)
def test_an_old_disk_and_a_few_bad_blocks_undo_no_commit(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    cluster.send("counter", "count")
    cluster.dev("kill", "h3", "lease-store")
    snapshot = cluster.dev("snapshot", "h1")["snapshot"]
    log = data_of(cluster, "h2") / "data"
    before = log.read_bytes()
    confirmed = [int(cluster.send("counter", "count", via=["h1"])) for _ in range(5)][-1]
    cluster.dev("kill", "h1", "h2")
    cluster.dev("kill", "h1", restore=snapshot)
    with open(log, "r+b") as file:
        new = [at for at in range(0, len(before), BLOCK) if file.read(BLOCK) != before[at:at + BLOCK]]
        for at in new:  # About five.
            file.seek(at)
            file.write(bytes(BLOCK))
    heal(cluster)
    assert next_count(cluster) in (None, confirmed + 1)
