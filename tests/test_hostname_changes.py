"""A change of a hostname holds on every host, and for every request that waits, once its command returns."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import CommandFailed, wait_for
from open_bugs import open_bug
from test_gateway import Web, ask, certify, client_of, program, refusal  # noqa: F401
from test_gateway_keys import key, start  # noqa: F401

UNKNOWN = 5


@pytest.fixture
def blue(steady_cluster, start):  # noqa: F811
    web = start(steady_cluster, "--hosts", "h1,h2,h3", "--no-effect", "503", "--concurrency", 2)
    assert web.ask("/total", via="h4").status == 200
    return web


@pytest.mark.network_faults
def test_a_host_without_the_lease_store_follows_a_hostname_to_its_next_vm(blue, start):  # noqa: F811
    c = blue.cluster
    green = start(c, "--hosts", "h1,h2,h3")
    c.keel("vm", "expose", blue.name, "blue.example")
    c.dev("partition", "h4", from_=["lease-store"])
    c.keel("vm", "unexpose", blue.name, blue.hostname)
    c.keel("vm", "expose", green.name, blue.hostname, "--accept-repeats")
    first = blue.ask("/?tag=new", None, key("new"), via="h1")

    def repeat():
        answer = blue.ask("/?tag=new", None, key("new"), via="h4")
        return answer.status != 503 and answer

    assert wait_for(repeat, "h4 to find the route").body == first.body
    assert (green.runs(), ask(c, "blue.example", "/runs").json()) == ({"new": 1}, {})


@pytest.mark.network_faults
def test_it_keeps_out_and_lets_in_whom_the_latest_terms_do(blue, tmp_path):
    c = blue.cluster
    authority = certify(tmp_path, "root")
    holder = client_of(c, tmp_path, "branch", "root")
    c.dev("partition", "h4", from_=["lease-store"])
    c.keel("vm", "expose", blue.name, blue.hostname, "--client-ca", authority)
    assert refusal(blue.ask("/?tag=stranger", via="h4"))[0] in (403, 421)
    assert blue.ask("/?tag=holder", via="h4", tls=holder).status == 200
    c.keel("vm", "expose", blue.name, blue.hostname, "--no-client-ca")
    wait_for(lambda: blue.ask("/?tag=anyone", via="h4").status == 200, "h4 to let strangers in")
    c.keel("vm", "unexpose", blue.name, blue.hostname)
    assert refusal(blue.ask("/?tag=late", via="h4"))[0] in (404, 503)
    c.keel("vm", "expose", blue.name, blue.hostname)
    assert blue.runs() == {"holder": 1, "anyone": 1}


@open_bug("a host that is cut from the lease store replays a stored reply to a caller who is now kept out",
          race=True)
@pytest.mark.network_faults
def test_it_gives_no_stored_reply_to_one_whom_the_latest_terms_keep_out(blue, tmp_path):
    assert blue.ask("/?tag=pay", None, key("k"), via="h4").status == 200
    blue.cluster.dev("partition", "h4", from_=["lease-store"])
    blue.cluster.keel("vm", "expose", blue.name, blue.hostname, "--client-ca", certify(tmp_path, "root"))
    assert blue.ask("/?tag=pay", None, key("k"), via="h4").status in (403, 421)


def open_requests(web):
    return sorted(each["state"] for each in web.cluster.keel("vm", "requests", web.name)["requests"])


def test_a_status_frees_a_key_only_if_it_still_would(blue):
    with ThreadPoolExecutor() as pool:
        path = "/?tag=pay&hold&status=503"
        first = pool.submit(blue.ask, path, None, key("k"))
        wait_for(lambda: open_requests(blue) == ["taken"], "the request to be taken")
        blue.cluster.keel("vm", "expose", blue.name, blue.hostname, "--no-effect", "none")
        blue.ask("/release?tag=pay")
        assert blue.ask(path, None, key("k")).body == first.result().body
    assert blue.runs() == {"pay": 1}


def test_a_hostname_stays_with_a_vm_that_cannot_confirm_its_loss(blue, start):  # noqa: F811
    c = blue.cluster
    green = start(c)
    c.dev("kill", "h2", "h3")
    with pytest.raises(CommandFailed) as unconfirmed:
        c.keel("vm", "unexpose", blue.name, blue.hostname)
    assert unconfirmed.value.code == UNKNOWN and "has not confirmed" in unconfirmed.value.output
    assert c.call("POST", f"/v1/vms/{blue.name}/expose?hostname=new.example", via=["h1"]).status == 200
    taking = f"/v1/vms/{green.name}/expose?hostname={blue.hostname}&accept_repeats=true"
    refused = c.call("POST", taking, via=["h1"], patience=30)
    assert refused.status == 409 and b"has not confirmed that it has lost" in refused.body
    c.dev("restart", "h2", "h3")
    assert wait_for(lambda: c.call("POST", taking, patience=30).status == 200, "the VMs to confirm it", 90)


def test_a_trace_finds_a_key_in_each_vm_that_its_hostname_has_led_to(blue, start, tmp_path):  # noqa: F811
    c = blue.cluster
    green = start(c)
    assert blue.ask("/", None, key("k")).status == 200
    c.keel("vm", "export", blue.name, tmp_path / "export")
    c.keel("vm", "import", "copy", tmp_path / "export")
    assert {each["vm"] for each in c.keel("trace", "--key", "k")["found"]} == {blue.name, "copy"}
    c.keel("vm", "unexpose", blue.name, blue.hostname)
    c.keel("vm", "expose", green.name, blue.hostname, "--accept-repeats")
    assert blue.ask("/", None, key("k")).status == 200
    found = c.keel("trace", "--key", "k")["found"]
    assert {each["vm"] for each in found} == {blue.name, green.name, "copy"}, json.dumps(found)
    wait_for(lambda: all(each["gap"] for each in c.keel("trace", "--key", "k")["found"]),
             "each VM's host to warn of the others")
