"""Keyed requests that wait: at a frozen host, behind others, or for room."""

import time
from contextlib import ExitStack

import pytest

from harness import wait_for
from test_gateway import MIB, connect, program, read, refusal  # noqa: F401
from test_gateway_keys import key, start  # noqa: F401
from test_restart import keel


@pytest.mark.parametrize("fault", ["pause", pytest.param("partition", marks=pytest.mark.network_faults)])
def test_an_attempt_that_a_host_holds_while_its_key_expires_does_not_run(cluster, start, fault):  # noqa: F811
    web = start(cluster, "--hosts", "h1,h2,h3", "--key-lifetime", 1)
    with connect(cluster, "h4") as connection:
        connection.request("POST", "/runs", None, {"Host": web.hostname})
        read(connection.getresponse())
        cluster.dev(fault, "h4")
        connection.request("POST", "/?tag=rent", None, key("rent", Host=web.hostname))
        assert web.ask("/?tag=rent", None, key("rent")).status == 200
        time.sleep(1.2)  # The key's lifetime.
        cluster.dev("heal")
        read(connection.getresponse())
    assert web.runs() == {"rent": 1}


def test_abandoning_ends_every_waiting_request_and_frees_the_keys_that_never_ran(
        steady_cluster, start):  # noqa: F811
    c, tags = steady_cluster, [str(number) for number in range(60)]  # More than can be open in this room.
    web = start(c, "--key-room", 8, "--concurrency", 2)
    with ExitStack() as stack:
        lines = {tag: stack.enter_context(connect(c)) for tag in tags}
        for tag, line in lines.items():
            line.request("POST", f"/?tag={tag}&hold", None, key(tag, Host=web.hostname))
        wait_for(lambda: len(c.keel("vm", "requests", web.name)["requests"]) == 60, "all to be listed", 10)
        assert c.keel("vm", "abandon", web.name, owner="host:h1")["abandoned"] == 60
        assert {refusal(read(line.getresponse()))[1] for line in lines.values()} == {"abandoned"}
    for tag in tags:
        web.ask(f"/release?tag={tag}")
    ran = web.runs()
    assert len(ran) < 30
    assert {web.ask(f"/?tag={tag}&hold", None, key(tag)).status for tag in tags if tag not in ran} == {200}
    assert web.runs() == dict.fromkeys(tags, 1)


def test_reads_take_no_room_for_keys(steady_cluster, start):  # noqa: F811
    web = start(steady_cluster, "--key-room", 8)
    for number in range(12):
        web.ask(f"/?size={MIB}", None, key(str(number)), method="GET")
    assert web.ask(headers=key("payment")).status == 200


def test_a_strangers_posts_leave_room_for_others_keys(steady_cluster, start):  # noqa: F811
    web = start(steady_cluster, "--key-room", 8)
    for number in range(12):
        web.ask(f"/?size={MIB}", None, key(str(number)))
    assert web.ask(headers=key("payment", Authorization="Bearer alice")).status == 200


def test_a_stranger_with_many_names_fills_the_room_but_repeats_nothing(steady_cluster, start):  # noqa: F811
    """Its first request under each name looks like a new customer's, so the room must refuse or forget."""
    web = start(steady_cluster, "--key-room", 8)

    def pay(name):
        return web.ask(f"/?tag={name}", None, key(name, Authorization="Bearer alice"))

    before = pay("before")
    for number in range(48):
        web.ask(f"/?tag=stranger&size={MIB}", None, key(str(number), Authorization=f"Bearer {number}"))
    assert refusal(pay("after")) == (503, "keys-full", True)
    assert (pay("before").status, pay("before").body) == (200, before.body)
    runs = web.runs()
    assert runs["before"] == 1 and "after" not in runs
    # One address cannot do that to the others.
    with connect(steady_cluster) as elsewhere:
        elsewhere.source_address = ("127.0.0.9", 0)
        elsewhere.request("POST", "/", headers=key("elsewhere", Host=web.hostname))
        assert elsewhere.getresponse().status == 200


def test_status_names_a_vm_whose_room_for_keys_is_full(steady_cluster, start):  # noqa: F811
    web = start(steady_cluster, "--key-room", 8)
    steady_cluster.wait_until_protected(web.name)

    def refused():
        answer = web.ask(f"/?size={MIB // 2}", headers={"Idempotency-Key": str(next(steady_cluster.numbers))})
        return answer.status != 200 and refusal(answer)[1] == "keys-full"

    wait_for(refused, "the room to fill")
    wait_for(lambda: refused() and web.name in keel(steady_cluster, "status").stdout, "status to say so", 10)
