"""Idempotency keys at the gateway, and requests that it holds through faults."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from test_gateway import MIB, Web, ask, certify, client_of, connect, program, read, refusal  # noqa: F401
from test_languages import output


def key(text, **others):
    return {"Idempotency-Key": text} | others


@pytest.fixture(scope="module")
def start(program):  # noqa: F811
    return lambda cluster, *options: Web(cluster, program, *options)


@pytest.fixture
def web(steady_cluster, start):
    return start(steady_cluster, "--credential-header", "Tenant", "--concurrency", 64)


def test_a_repeat_through_any_host_gets_the_first_response(web):
    for status in (201, 400, 500):
        path = f"/?tag=once{status}&status={status}"
        answers = [web.ask(path, b"pay", key(form % status, Trace=host), via=host)
                   for host in web.cluster.hosts for form in ("k%d", '"k%d"')]
        assert {(one.status, str(one.headers), one.body) for one in answers} == {
            (status, str(answers[0].headers), answers[0].body)}
        assert f"\r\nIdempotency-Key: k{status}\r\n" in answers[0].json()["head"]
        assert web.runs()[f"once{status}"] == 1
    assert [web.ask("/?tag=unkeyed").json()["run"] for _ in range(2)] == [1, 2]


def test_repeats_wait_for_a_first_request_whose_caller_has_left(web):
    path = "/?tag=slow&hold"
    with connect(web.cluster) as connection:
        connection.request("POST", path, None, key("slow", Host=web.hostname))
        wait_for(lambda: "slow" in web.runs(), "the first request to run")
    with ThreadPoolExecutor(40) as pool:
        repeats = [pool.submit(web.ask, path, None, key("slow"), via=host) for host in web.cluster.hosts * 10]
        assert web.runs()["slow"] == 1 and not any(repeat.done() for repeat in repeats)
        web.ask("/release?tag=slow")
        assert {(one.result().status, one.result().json()["run"]) for one in repeats} == {(200, 1)}
    assert web.runs()["slow"] == 1


def test_a_repeat_that_differs_neither_runs_nor_reads_the_response(web):
    headers = key("mine", Authorization="Bearer a", Cookie="s=1", Tenant="east")
    first = {"path": "/pay?tag=mine", "body": b"100", "headers": headers}
    response = web.ask(**first)
    others = [{"method": "PUT"}, {"path": "/pay?tag=mine&x"}, {"body": b"101"}, {"body": b""}]
    for name in ("Authorization", "Cookie", "Tenant"):
        others += [{"headers": headers | {name: "other"}},
                   {"headers": {each: value for each, value in headers.items() if each != name}}]
    for other in others:
        assert refusal(web.ask(**first | other)) == (422, "key-mismatch", True)
    assert web.ask(**first).body == response.body
    assert web.runs()["mine"] == 1


def test_a_certificate_is_a_credential(steady_cluster, start, tmp_path):
    web = start(steady_cluster, "--client-ca", certify(tmp_path, "root"))
    alice, bob = (client_of(steady_cluster, tmp_path, name, "root") for name in ("alice", "bob"))
    assert [web.ask(headers=key("k"), tls=tls).status for tls in (alice, bob, alice)] == [200, 422, 200]
    assert web.runs(tls=bob) == {"": 1}


def test_a_key_is_unique_in_its_exposure(web):
    web.cluster.keel("vm", "expose", web.name, "second.example")
    runs = [ask(web.cluster, hostname, "/?tag=both", None, key("both")).json()["run"]
            for hostname in (web.hostname, "second.example", web.hostname.upper(), "second.example:443")]
    assert runs == [1, 2, 1, 2]


def test_only_statuses_with_no_effect_free_a_key(web):
    web.cluster.keel("vm", "expose", web.name, "strict.example", "--no-effect", "503")
    web.cluster.keel("vm", "expose", web.name, "lax.example", "--no-effect", "401,403,404,429")
    for hostname, freeing in ((web.hostname, set()), ("strict.example", {503}),
                              ("lax.example", {401, 403, 404, 429})):
        for status in (401, 403, 404, 409, 429, 503):
            name = f"{hostname}{status}"
            assert ask(web.cluster, hostname, f"/?status={status}", None, key(name)).status == status
            again = ask(web.cluster, hostname, "/", None, key(name, Authorization="renewed"))
            assert again.status == (200 if status in freeing else 422)


def test_keels_own_not_run_frees_a_key(steady_cluster, start):
    web = start(steady_cluster)
    steady_cluster.keel("vm", "stop", web.name)
    assert refusal(web.ask("/?tag=early", None, key("k"))) == (503, "unavailable", True)
    steady_cluster.keel("vm", "start", web.name)
    assert web.ask("/?tag=late", None, key("k")).status == 200
    assert web.runs() == {"late": 1}


def test_a_try_that_is_still_on_its_way_is_not_disowned(web):
    c = web.cluster
    with connect(c, "h2") as slow:
        slow.putrequest("POST", "/?tag=pay", skip_host=True)
        for name, value in (key("k") | {"Host": web.hostname, "Content-Length": "3"}).items():
            slow.putheader(name, value)
        slow.endheaders(b"pa")
        c.keel("vm", "stop", web.name)
        assert refusal(web.ask("/?tag=pay", b"pay", key("k"))) == (503, "unavailable", True)
        c.keel("vm", "start", web.name)
        slow.send(b"y")
        assert slow.getresponse().status == 200
    assert web.runs() == {"pay": 1}


def test_no_refusal_says_that_a_key_has_not_run(web, tmp_path):
    c = web.cluster

    def refusals(body=None, **more):
        """Of a repeat, and of the same without its key."""
        return [refusal(web.ask("/", body, headers | more)) for headers in (key("paid"), {})]

    assert web.ask(headers=key("paid")).status == 200
    assert refusals(bytes(MIB + 1)) == [(413, "too-large", True), (413, "too-large", False)]
    assert refusals(Cookie="x" * 17_000)[0] == (431, "too-large", True)
    c.keel("vm", "expose", web.name, web.hostname, "--client-ca", certify(tmp_path, "root"))
    wait_for(lambda: web.ask("/runs").status == 403, "the host to ask for certificates")
    assert refusals() == [(403, "forbidden", True), (403, "forbidden", False)]
    c.keel("vm", "unexpose", web.name, web.hostname)
    wait_for(lambda: web.ask("/runs").status == 404, "the host to drop the hostname")
    assert refusals() == [(404, "not-exposed", True), (404, "not-exposed", False)]


@pytest.mark.parametrize("heir", ["copy", "stranger"])
def test_nor_does_a_vm_that_lacks_some_of_its_hostnames_keys(web, start, tmp_path, heir):
    c = web.cluster
    c.keel("vm", "export", web.name, tmp_path / "export")
    assert web.ask(headers=key("late")).status == 200
    if heir == "copy":
        c.keel("vm", "import", name := f"{web.name}-copy", tmp_path / "export")
        # Under a new hostname, only the VM can know that it has missed something.
        hostname, options = f"{name}.example", []
    else:
        name, hostname, options = start(c).name, web.hostname, ["--accept-repeats"]
        c.keel("vm", "stop", name)
        c.keel("vm", "delete", web.name)
    c.keel("vm", "expose", name, hostname, *options)

    def refused():
        answer = ask(c, hostname, "/", None, key("late"))
        return answer.status == 503 and refusal(answer)

    assert [wait_for(refused, "the route") for _ in range(2)] == [(503, "unavailable", True)] * 2


def test_an_upload_is_repeated_with_a_new_boundary(web, tmp_path):
    def upload(host, amount):
        (tmp_path / "batch.csv").write_text(f"north,{amount}\n")
        return json.loads(output(
            "curl", "-s", "--noproxy", "*", "--cacert", web.cluster.directory / "ca.pem", "-H",
            f"Host: {web.hostname}", "-H", "Idempotency-Key: batch", "-F", f"batch=@{tmp_path}/batch.csv",
            f"https://{web.cluster.gateway(host)}/?tag=batch"))

    assert upload("h1", 100) == upload("h2", 100)
    assert upload("h2", 101)["error"] == "key-mismatch"
    assert web.runs() == {"batch": 1}


def test_after_a_crash_or_a_lost_response_a_key_says_that_it_may_have_run(steady_cluster, start):
    web = start(steady_cluster, "--restart", "always")
    before = web.ask(headers=key("before")).body
    for host in steady_cluster.hosts:
        assert refusal(web.ask("/?tag=crash&exit", None, key("crash"), via=host)) == (502, "abandoned", True)
        assert refusal(web.ask("/?tag=mute&raw", None, key("mute"), via=host)) == (502, "no-response", True)
    assert web.ask(headers=key("before")).body == before
    assert web.runs() == {"mute": 1}


def test_a_key_runs_again_after_its_lifetime(web):
    web.cluster.keel("vm", "expose", web.name, "brief.example", "--key-lifetime", 1)
    assert web.ask("/?tag=lasting", None, key("lasting")).json()["run"] == 1
    wait_for(lambda: ask(web.cluster, "brief.example", "/?tag=brief", None, key("brief")).json()["run"] == 2,
             "the key to be forgotten", 120)
    assert web.ask("/?tag=lasting", None, key("lasting")).json()["run"] == 1


def test_a_full_room_refuses_new_keys_and_forgets_none(steady_cluster, start):
    web = start(steady_cluster, "--key-room", 8)

    def send(number):
        return web.ask(f"/?tag={number}&size={MIB // 2}", None, key(str(number)))

    taken = next(number for number in range(64) if send(number).status != 200)
    assert taken > 0 and refusal(send(taken)) == (503, "keys-full", True)
    assert {len(send(number).body) for number in range(taken)} == {MIB // 2}
    assert web.runs() == {str(number): 1 for number in range(taken)}
    steady_cluster.keel("vm", "grow", web.name, "--key-room", 64)
    wait_for(lambda: send(taken).status == 200, "the larger room")


@pytest.mark.parametrize("fault", ["kill", "pause",
                                   pytest.param("partition", marks=pytest.mark.network_faults)])
def test_a_failover_and_a_move_are_only_a_delay(cluster, start, fault):
    web = start(cluster, "--hosts", "h1,h2,h3", "--concurrency", 128)

    def send(tag, query=""):
        return web.ask(f"/?tag={tag}{query}", None, key(tag) if tag.endswith("1") else {}, via="h4")

    with ThreadPoolExecutor(100) as pool:
        running = {f"a{n}": pool.submit(send, f"a{n}", "&hold") for n in range(50)}
        wait_for(lambda: len(web.runs(via="h4")) == len(running), "the requests to run")
        cluster.dev(fault, "h1")
        meanwhile = {f"b{n}": pool.submit(send, f"b{n}") for n in range(50)}
        meanwhile["b0"].result()
        cluster.dev("heal")
        cluster.wait_until_protected(web.name, via=["h4"])
        cluster.keel("vm", "move", web.name)
        for tag in running:
            web.ask(f"/release?tag={tag}", via="h4")
        for tag, future in (running | meanwhile).items():
            assert future.result().status == 200, future.result().body
            assert (future.result().json()["tag"], future.result().json()["run"]) == (tag, 1)
    assert set(web.runs(via="h4").values()) == {1}


def test_a_key_outlives_the_host_that_took_it(cluster, start):
    web = start(cluster, "--hosts", "h1,h2,h3")
    answered = web.ask("/?tag=answered", None, key("answered"))
    with connect(cluster, "h1") as connection:
        connection.request("POST", "/?tag=open&hold", None, key("open", Host=web.hostname))
        wait_for(lambda: "open" in web.runs(), "the request to run")
        cluster.dev("kill", "h1")
    web.ask("/release?tag=open", via="h2")
    assert web.ask("/?tag=open&hold", None, key("open"), via="h3").json()["run"] == 1
    assert web.ask("/?tag=answered", None, key("answered"), via="h4").body == answered.body
    assert web.runs(via="h2") == {"answered": 1, "open": 1}
    cluster.dev("restart", "h1")


def test_a_held_request_never_reaches_the_hostnames_next_vm(steady_cluster, start, program):  # noqa: F811
    web = start(steady_cluster)
    with connect(steady_cluster) as connection:
        connection.request("POST", "/?tag=old&hold", None, {"Host": web.hostname})
        wait_for(lambda: "old" in web.runs(), "the request to run")
        steady_cluster.keel("vm", "delete", web.name, yes=True)
        steady_cluster.keel("vm", "create", web.name, "--program", program, "--http", 8080,
                            "--expose", web.hostname, "--accept-repeats")
        assert refusal(read(connection.getresponse())) == (504, "in-doubt", True)
    wait_for(lambda: web.runs() == {}, "the new VM")
