"""Whose a client's name is, and how many names a VM can meet."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from decimal import Decimal

import pytest

from harness import CommandFailed, keel
from harness.api import Api, tls_context
from keel_client import Client, Forbidden

REFUSED = 3


def issue(cluster, name, **options):
    return keel("cert", "issue", name, dir=cluster.directory, **options or {"vm": "*"})["profile"]


def put(cluster, holder, vm, client, number, body="count", via=()):
    """As the client of that name, or else the operator."""
    tls = tls_context(cluster.directory / "clients" / holder) if holder else cluster.tls
    with closing(Api([cluster.servers[host]["address"] for host in via or cluster.hosts], tls, 2)) as api:
        response = api.call("PUT", f"/v1/vms/{vm}/inbox/{client}/{number}", body.encode())
    return response.body.decode() if response.status == 200 else response.status


def owners(cluster, vm):
    return sorted((one["name"], one["owner"]) for one in cluster.keel("vm", "clients", vm)["clients"])


@pytest.fixture
def c(steady_cluster):
    for name in ("east", "west"):
        issue(steady_cluster, name)
    return steady_cluster


def test_a_name_stays_its_first_holders_whatever_becomes_of_the_vm(cluster, tmp_path):
    c = cluster
    for name in ("east", "west"):
        issue(c, name)
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert put(c, "east", "teller", "east", 1, "settle a paid", via=["h4"]) == "settled 1"

    def check(vm="teller"):
        c.wait_until_protected(vm)
        for host in c.hosts:
            for other in ("west", None):
                for number in (1, 2, 2**64 - 1):
                    assert put(c, other, vm, "east", number, "settle a paid", via=[host]) == 403
            assert put(c, "east", vm, "east", 1, "settle a paid", via=[host]) == "settled 1"

    check()
    issue(c, "east")  # A renewal, with a new key.
    c.keel("vm", "move", "teller")
    check()
    c.dev("kill", *c.hosts)
    c.dev("restart", *c.hosts)
    check()
    c.keel("vm", "stop", "teller")
    c.keel("vm", "export", "teller", tmp_path / "export")
    c.keel("vm", "import", "copy", tmp_path / "export")
    c.keel("vm", "accept", "copy", "1-", beside_original=True)
    c.keel("vm", "start", "copy")
    check("copy")
    assert put(c, "east", "copy", "east", 2) == "settled 1 refused 0"
    issue(c, "east", operator=True)  # The same name with another role is another holder.
    assert put(c, "east", "copy", "east", 2) == 403


def test_of_two_holders_that_race_for_a_name_one_gets_it(c):
    c.create_vm("race", hosts=["h1", "h2", "h3"])
    with ThreadPoolExecutor() as pool:
        for name in map(str, range(10)):
            body = f"settle race-{name} paid"
            answers = pool.map(lambda who, host: put(c, who, "race", name, 1, body, [host]),
                               ["east", "west"], ["h2", "h3"])
            assert sorted(str(answer).split()[0] for answer in answers) == ["403", "settled"]
    assert c.send("race", "count") == "settled 10 refused 0"


def test_an_operator_can_give_a_name_to_another_holder_or_have_it_forgotten(c):
    c.create_vm("given")
    assert put(c, "west", "given", "east", 1, "settle given paid") == "settled 1"
    with Client(c.directory / "clients/east/profile.toml") as client, pytest.raises(Forbidden):
        client.inbox("given", "east").send("count")
    with pytest.raises(CommandFailed, match="role"):
        c.keel("vm", "assign", "given", "east", "east")
    c.keel("vm", "assign", "given", "east", "client:east")
    assert c.keel("vm", "clients", "given")["clients"] == [
        {"name": "east", "owner": "client:east", "floor": None, "last_number": 1, "replies": 1,
         "open_requests": 0}]
    assert put(c, "east", "given", "east", 1, "settle given paid") == "settled 1"
    assert put(c, "west", "given", "east", 2) == 403
    c.keel("vm", "forget", "given", "east")
    assert put(c, "west", "given", "east", 1, "settle given paid") == 410
    assert put(c, "west", "given", "east", 2) == "settled 1 refused 0"


def test_every_holder_can_send_under_the_commands_default_name(c):
    c.create_vm("default")

    def send(holder, *words):
        return keel("--profile", c.directory / "clients" / holder / "profile.toml", "vm", "send", "default",
                    *words)["reply"]

    for _ in range(2):
        assert send("east", "settle default paid", "--number", 1) == "settled 1"
        assert send("west", "settle default paid", "--number", 1).startswith("refused 2")
    assert send("east", "count") == send("west", "count") == "settled 1 refused 1"
    assert owners(c, "default") == [("keel", "client:east"), ("keel", "client:west")]
    send("east", "count", "--client", "east")
    with pytest.raises(CommandFailed, match="belongs to another") as failure:
        send("west", "count", "--client", "east")
    assert failure.value.code == REFUSED


def test_thousands_of_short_lived_names_shut_out_nobody_and_are_listed(c):
    c.create_vm("jobs")
    names = [f"job-{index}" for index in range(5000)]
    with ExitStack() as stack:
        client = stack.enter_context(Client(c.directory / "clients/west/profile.toml"))
        pool = stack.enter_context(ThreadPoolExecutor(32))
        statuses = pool.map(lambda name: client.call("PUT", f"/v1/vms/jobs/inbox/{name}/1", "count").status,
                            names)
        assert set(statuses) == {200}
    assert owners(c, "jobs") == [(name, "client:west") for name in sorted(names)]
    assert put(c, "east", "jobs", "new", 1, "settle jobs paid") == "settled 1"
    assert c.keel("vm", "send", "jobs", "count")["reply"] == "settled 1 refused 0"
    assert put(c, "west", "jobs", "job-0", 1) == "settled 0 refused 0"


def test_the_command_and_the_python_client_can_share_a_name(c):
    c.create_vm("shared")
    with Client(c.profile) as client:
        inbox = client.inbox("shared", "both")
        # Enough for the VM to forget one, which gives the name a floor.
        for reply in [inbox.submit("count") for _ in range(8200)]:
            reply.result()
        sent = c.keel("vm", "send", "shared", "settle shared paid", client="both")
        assert sent["reply"] == "settled 1"
        assert inbox.send("count") == b"settled 1 refused 0"
    # A JSON reader that keeps numbers as doubles prints this one back as it was.
    assert json.loads(json.dumps(float(sent["number"])), parse_float=Decimal) == sent["number"]
