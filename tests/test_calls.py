"""An answer is true, and a call that comes late, twice or beside another does no harm."""

import io
import json
import os
import re
import select
import socket
import subprocess
import tarfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPSConnection

import pytest

from harness import BUILD, CommandFailed, keel, wait_for
from test_api import documented_routes
from test_services import Service, program  # noqa: F401

SETTLE = (BUILD / "guests/settle").read_bytes()
NO_QUORUM, UNKNOWN = 4, 5
NEXT_REQUEST = "PUT", "/v1/vms/teller/inbox/branch/2", b"count"


@pytest.fixture
def c(start_cluster):
    return start_cluster(stand_ins=True)


def connect(c, host, **options):
    link = HTTPSConnection(c.servers[host]["address"], context=c.tls, timeout=60, **options)
    link.request("GET", "/healthz")
    link.getresponse().read()
    return link


def once(c, host, method, target, body=b"", headers=None):
    with closing(connect(c, host)) as link:
        link.request(method, target, body, headers or {})
        response = link.getresponse()
        return response.status, response.read()


def profile_of(c, *hosts):
    """One that lists only these hosts."""
    others = "|".join(host for host in c.hosts if host not in hosts)
    path = c.directory / f"{'-'.join(hosts)}.toml"
    path.write_text(re.sub(rf'(?m)^"?({others})"? *=.*\n', "", c.profile.read_text()))
    return path


def failure(*arguments, **options):
    with pytest.raises(CommandFailed) as failed:
        keel(*arguments, **options)
    return failed.value


LATE_QUERIES = {
    ("PUT", "/v1/vms/{vm}/import"): "?memory_mib=8&generation=1&hosts=h1,h2,h4",
    ("POST", "/v1/vms/{vm}/inbox/{client}"): "?owner=client:late",
    ("POST", "/v1/vms/{vm}/abandon"): "?client=waits",
    ("POST", "/v1/vms/{vm}/restart"): "?back=1&finish_within_ms=0",
    ("POST", "/v1/vms/{vm}/declare"): "?kind=worker",
    ("POST", "/v1/vms/{vm}/swaps"): "?acknowledge=0",
    ("POST", "/v1/vms/{vm}/labels"): "?labels=%7B%22late%22:%22yes%22%7D",
    ("POST", "/v1/vms/{vm}/grow"): "?memory_mib=32",
    ("POST", "/v1/revocations"): "?holder=operator:late",
}


@pytest.mark.parametrize("caller_leaves", [True, False])
def test_no_change_is_carried_out_by_a_host_that_wakes_with_it(c, caller_leaves):
    """A caller that seems to stay may be one whose leaving has yet to reach the host."""
    c.create_vm("a", guest="starter", hosts=["h1", "h2", "h3"], safe_to_end="between-requests")
    c.create_vm("stopped", hosts=["h1", "h2", "h3"])
    c.keel("vm", "restart", "a", program=BUILD / "guests/starter", env="RELEASE=2")
    c.keel("vm", "stop", "stopped")
    c.keel("host", "cordon", "h3")
    assert once(c, "h1", "PUT", "/v1/vms/a/inbox/done/1", b"count")[0] == 200
    with pytest.raises(TimeoutError):
        c.call("PUT", "/v1/vms/a/inbox/waits/1", b"hang", patience=1, timeout=0)
    c.wait_for_vm("a", lambda vm: vm["open_requests"] == 1)
    changes = [route for route in documented_routes()
               if route[0] != "GET" and "inbox/{client}/" not in route[1]]
    assert set(LATE_QUERIES) < set(changes)

    def state():
        vms = c.get("/v1/vms", via=["h1"])["vms"]
        return ([[vm["name"], vm["id"], vm["labels"], vm["memory_mib"], vm["goal"]["run"]] for vm in vms],
                c.wait_for_vm("a", lambda vm: vm["program"])["program"]["release"], c.events(detail="move"),
                c.get("/v1/vms/a/inbox", via=["h1"]), c.get("/v1/hosts/h1/revocations", via=["h1"]),
                [(host["name"], host["mode"]) for host in c.get("/v1/hosts", via=["h1"])["hosts"]])

    before = state()
    with ExitStack() as stack:
        links = [stack.enter_context(closing(connect(c, "h4"))) for _ in changes]
        c.dev("pause", "h4")
        for link, (method, pattern) in zip(links, changes):
            vm = "new" if method == "PUT" else "stopped" if pattern.endswith("/start") else "a"
            host = "h3" if pattern.endswith("/uncordon") else "h2"
            target = pattern.format(vm=vm, client="done", number=1, host=host, site="s1")
            link.request(method, target + LATE_QUERIES.get((method, pattern), ""))
        stack.close() if caller_leaves else time.sleep(1.5)
        c.dev("resume", "h4")
        if not caller_leaves:
            statuses = {route: link.getresponse().status for route, link in zip(changes, links)}
            assert statuses == dict.fromkeys(changes, 503)
    c.get("/v1/status", via=["h4"], patience=30)
    time.sleep(1)  # In which they would take effect.
    assert state() == before


@pytest.mark.network_faults
def test_a_change_that_waits_for_a_dead_link_ends_with_its_caller(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert once(c, "h1", "PUT", "/v1/vms/teller/inbox/branch/1", b"count")[0] == 200
    c.dev("partition", "h4", from_=["h1", "h2", "h3"])
    with closing(connect(c, "h4")) as link:
        link.request("DELETE", "/v1/vms/teller/inbox/branch")
        time.sleep(0.5)
    time.sleep(0.5)
    c.dev("heal")
    assert c.get("/v1/vms/teller/inbox", via=["h4"], patience=30)["clients"]
    time.sleep(3)  # TCP tries again within this.
    assert c.get("/v1/vms/teller/inbox")["clients"]


@contextmanager
def dropping(table, packets):
    rule = f"type filter hook input priority 0; {packets} drop;"
    subprocess.run(["/usr/sbin/nft", f"table ip {table} {{ chain in {{ {rule} }}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["/usr/sbin/nft", f"delete table ip {table}"], check=True)


def to_api_of(c, host):
    return "ip daddr {} tcp dport {}".format(*c.servers[host]["address"].split(":"))


@pytest.mark.network_faults
def test_a_host_that_has_answered_a_change_ends_its_earlier_attempt(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    request = ("PUT", "/v1/vms/teller/inbox/branch/1", b"count")
    assert once(c, "h1", *request)[0] == 200
    h4 = c.servers["h4"]["address"].partition(":")[0]
    with closing(connect(c, "h4")) as link:
        with dropping("wall", f"ip saddr {h4} {to_api_of(c, 'h1')}"):
            link.request("DELETE", "/v1/vms/teller/inbox/branch")
            time.sleep(0.1)
            c.keel("vm", "move", "teller", to="h2")
            assert link.getresponse().status == 200
            assert once(c, "h2", *NEXT_REQUEST)[0] == 200
            c.keel("vm", "move", "teller", to="h1")
        time.sleep(2)  # After this, the attempt has connected or given up.
        assert c.get("/v1/vms/teller/inbox")["clients"]


@pytest.mark.network_faults
def test_a_change_does_not_undo_later_ones_when_its_caller_is_cut_off_too(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    request = ("PUT", "/v1/vms/teller/inbox/branch/1", b"count")
    assert once(c, "h1", *request)[0] == 200
    c.dev("partition", "h4", from_=["h1"])
    link = connect(c, "h4")
    link.request("DELETE", "/v1/vms/teller/inbox/branch")
    time.sleep(0.3)
    with dropping("wall", f"{to_api_of(c, 'h4')} tcp sport {link.sock.getsockname()[1]}"):
        link.close()
        time.sleep(3.3)
        assert once(c, "h2", "DELETE", "/v1/vms/teller/inbox/branch")[0] == 200
        assert once(c, "h2", *NEXT_REQUEST)[0] == 200
        c.dev("heal")
        time.sleep(3)  # In which it would take effect.
    assert c.get("/v1/vms/teller/inbox")["clients"]


@pytest.mark.network_faults
def test_a_command_outlasts_the_host_that_was_cut_off_with_it(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    request = ("PUT", "/v1/vms/teller/inbox/branch/1", b"count")
    assert once(c, "h1", *request)[0] == 200
    c.dev("partition", "h4", from_=["h1"])
    with ThreadPoolExecutor() as pool, ExitStack() as cut:
        with dropping("steer", to_api_of(c, "h2")):
            forget = pool.submit(keel, "vm", "forget", "teller", "branch", profile=profile_of(c, "h2", "h4"))
            time.sleep(1)
            cut.enter_context(dropping("wall", to_api_of(c, "h4")))
        forget.result()
        assert once(c, "h2", *NEXT_REQUEST)[0] == 200
        c.dev("heal")
        time.sleep(3)
    assert c.get("/v1/vms/teller/inbox")["clients"]


@pytest.mark.network_faults
def test_a_new_vm_is_not_given_to_a_host_that_lacks_the_lease_store(c):
    cut = next(host for host in c.hosts if host != c.keel("status")["controller"])
    wait_for(lambda: len(c.get(f"/v1/hosts/{cut}/peers")["peers"]) == len(c.hosts), "its peers' addresses")
    c.dev("partition", cut, from_=["lease-store"])
    time.sleep(3)  # For the host to notice.
    for number in range(len(c.hosts)):
        c.keel("vm", "create", f"new{number}", program=BUILD / "guests/starter")


@pytest.mark.network_faults
@pytest.mark.parametrize("still_lost", ["", "tcp flags & fin == fin"])
def test_a_change_that_a_returning_link_delivers_before_its_callers_close_is_dropped(c, still_lost):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.dev("slow-net", "h4", delay_ms=10)
    with closing(connect(c, "h4")) as link, ExitStack() as sieve:
        if still_lost:
            sieve.enter_context(dropping("sieve", f"{to_api_of(c, 'h4')} {still_lost}"))
        with dropping("wall", to_api_of(c, "h4")):
            link.request("DELETE", "/v1/vms/teller")
            time.sleep(1)
            link.close()
        time.sleep(3)  # TCP tries again within this.
        assert c.vm("teller", via=["h1"])["state"] == "running"


@pytest.mark.network_faults
def test_a_revocation_that_a_returning_link_delivers_before_its_callers_close_is_dropped(c):
    """It would cover the certificates that have been issued since."""
    c.dev("slow-net", "bank", delay_ms=20)  # The caller shares its address.
    with closing(connect(c, "h4", source_address=(c.servers["bank"]["address"].split(":")[0], 0))) as link:
        with dropping("wall", to_api_of(c, "h4")):
            link.request("POST", "/v1/revocations?holder=client:branch")
            time.sleep(1)
            link.close()
        time.sleep(3)  # TCP tries again within this.
        assert c.get("/v1/hosts/h4/revocations", ["h4"])["revocations"] == []


@pytest.mark.parametrize("asked, deleter", [("h1", "route"), ("h4", "command")])
def test_a_create_whose_caller_has_left_does_not_land_after_a_delete_that_found_nothing(c, asked, deleter):
    c.dev("slow-disk", "h1", mib_per_s=3)
    with closing(connect(c, asked)) as link:
        link.request("PUT", "/v1/vms/job?hosts=h1,h2,h3&memory_mib=64", SETTLE + os.urandom(20 << 20))
        time.sleep(1)
    time.sleep(3.5)
    if deleter == "route":
        assert c.call("DELETE", "/v1/vms/job", via=["h2"]).status in (200, 404)
    else:
        with suppress(CommandFailed):
            c.keel("vm", "delete", "job")
    c.dev("heal")
    time.sleep(3)
    assert c.call("GET", "/v1/vms/job", via=["h2"]).status == 404
    c.create_vm("job", hosts=["h1", "h2", "h3"])
    assert once(c, "h2", "PUT", "/v1/vms/job/inbox/a/1", b"count")[0] == 200


def test_a_create_that_a_delete_overtakes_says_so_and_does_not_try_again(c):
    c.dev("slow-disk", "h1", mib_per_s=3)
    with ThreadPoolExecutor() as pool:
        create = pool.submit(once, c, "h4", "PUT", "/v1/vms/job?hosts=h1,h2,h3&memory_mib=64",
                             SETTLE + os.urandom(20 << 20))
        wait_for(lambda: c.events(host="h1", kind="replica_created"), "the program to be stored")
        assert c.call("DELETE", "/v1/vms/job", via=["h2"]).status == 404
        c.dev("heal")
    status, body = create.result()
    assert (status, json.loads(body)["reason"]) == (409, "deleted_meanwhile")
    assert c.call("GET", "/v1/vms/job").status == 404


def test_an_export_can_be_restored_again_under_its_name(steady_cluster, tmp_path):
    c = steady_cluster
    c.create_vm("restored")
    c.keel("vm", "export", "restored", tmp_path / "export")
    for _ in range(2):
        c.keel("vm", "delete", "restored")
        assert c.keel("vm", "import", "restored", tmp_path / "export")


def test_vm_sends_advice_runs_nothing_in_a_new_vm_of_the_name(steady_cluster):
    c = steady_cluster
    c.create_vm("replaced", guest="starter")
    send = ["--profile", c.profile, "vm", "send", "replaced", "hang"]
    with ThreadPoolExecutor() as pool:
        first = pool.submit(failure, *send)
        c.wait_for_vm("replaced", lambda vm: vm["open_requests"] == 1)
        c.keel("vm", "delete", "replaced")
    c.create_vm("replaced")
    repeat = failure(*send, *re.search("again with (--.*)", first.result().message)[1].split())
    assert (repeat.code, "another VM" in repeat.message) == (UNKNOWN, True)


def test_a_repeated_create_does_not_bring_back_its_deleted_vm(steady_cluster):
    c, target = steady_cluster, "/v1/vms/job?memory_mib=16&request="
    assert once(c, "h1", "PUT", target + "1", SETTLE)[0] == 201
    c.keel("vm", "delete", "job")
    assert once(c, "h4", "PUT", target + "1", SETTLE)[0] == 409
    assert c.call("PUT", target + "2", SETTLE, patience=30).status == 201


def test_a_request_that_was_taken_is_not_refused_when_its_vm_is_deleted(steady_cluster):
    c = steady_cluster
    c.create_vm("doomed", guest="starter", hosts=["h1", "h2", "h3"])
    with ThreadPoolExecutor() as pool:
        answers = [pool.submit(once, c, host, "PUT", f"/v1/vms/doomed/inbox/{host}/1", b"hang")
                   for host in c.hosts]
        c.wait_for_vm("doomed", lambda vm: vm["open_requests"] == len(c.hosts))
        c.keel("vm", "delete", "doomed")
    assert [answer.result()[0] for answer in answers] == [504] * len(c.hosts)
    assert {once(c, host, "PUT", "/v1/vms/doomed/inbox/later/1")[0] for host in c.hosts} == {404}


@pytest.mark.network_faults
def test_a_former_primary_that_is_cut_off_answers_nothing_from_its_old_state(c, tmp_path):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    repeat = ("PUT", "inbox/forgotten/1")
    assert once(c, "h1", repeat[0], f"/v1/vms/teller/{repeat[1]}")[0] == 200
    c.dev("partition", "h1")
    c.send("teller", "settle b paid", via=["h2"])
    assert c.call("DELETE", "/v1/vms/teller/inbox/forgotten", via=["h2"]).status == 200
    calls = [repeat, ("GET", "requests"), ("GET", "console"), ("GET", "inbox"), ("POST", "abandon?client=a"),
             ("POST", "restart?back=1"), ("DELETE", "inbox/unknown")]
    with ThreadPoolExecutor(len(calls) + 1) as pool:
        profile = profile_of(c, "h1")
        export = pool.submit(failure, "--profile", profile, "vm", "export", "teller", tmp_path / "e")
        answers = pool.map(lambda call: once(c, "h1", call[0], f"/v1/vms/teller/{call[1]}")[0], calls)
        assert set(answers) <= {503, 504}
        assert export.result().code == NO_QUORUM


@pytest.mark.network_faults
@pytest.mark.parametrize("cut_from, command", [("h1", ["send", "teller", "count"]),
                                               ("lease-store", ["start", "teller"])])
def test_a_command_gets_past_a_host_that_is_cut_off(c, cut_from, command):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.dev("partition", "h4", from_=[cut_from])
    profile = profile_of(c, "h2", "h4")
    with ThreadPoolExecutor(12) as pool:  # Each picks its first host at random.
        list(pool.map(lambda _: keel("--profile", profile, "vm", *command), range(12)))


def test_a_vm_whose_name_was_used_before_is_found_without_the_lease_store(start_cluster):
    c = start_cluster(hosts=6, racks=3, stand_ins=True)
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.keel("vm", "delete", "teller")
    target = "/v1/vms/teller?memory_mib=16&hosts=h4,h5,h6"
    assert c.call("PUT", target, SETTLE, via=["h4"], patience=30).status == 201
    named = {"Keel-Vm-Id": c.wait_until_protected("teller", via=["h4"])["id"]}
    c.dev("pause", "lease-store")
    for host in c.hosts:
        assert once(c, host, "PUT", f"/v1/vms/teller/inbox/{host}/1", b"count", named)[0] == 200
    c.dev("heal")


def test_a_vm_whose_name_was_used_before_runs_only_requests_that_give_its_id(steady_cluster):
    c, request = steady_cluster, ("PUT", "/v1/vms/heir/inbox/branch/1", b"count")
    first = c.create_vm("heir", guest="counter", hosts=["h1", "h2", "h3"])
    assert {once(c, host, *request) for host in c.hosts} == {(200, b"1")}
    c.keel("vm", "delete", "heir")
    c.create_vm("heir", guest="counter", hosts=["h1", "h2", "h3"])
    for _ in ("as created", "after a move"):
        for host in c.hosts:
            status, body = once(c, host, *request)
            assert (status, json.loads(body)["error"]) == (428, "id_required")
            with closing(c.api([host], patience=30)) as api:
                assert api.client.call(*request, vm_id=first["id"]).reason() == "other_vm"
        c.keel("vm", "move", "heir")
    present = c.get(re.search(r"GET (/\S+),", json.loads(body)["message"])[1])
    assert once(c, "h4", *request, {"Keel-Vm-Id": present["id"]}) == (200, b"1")
    assert c.keel("vm", "send", "heir", "count")["reply"] == "2"


def make_again(c, hosts):
    keel("--profile", profile_of(c, *hosts), "vm", "delete", "teller")
    target = f"/v1/vms/teller?memory_mib=16&hosts={','.join(hosts)}"
    assert c.call("PUT", target, SETTLE, via=hosts[:1], patience=30).status == 201
    return c.wait_until_protected("teller", via=hosts[:1])


def test_a_host_without_the_lease_store_gives_the_id_of_the_present_vm(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert once(c, "h4", "PUT", "/v1/vms/teller/inbox/branch/1", b"count")[0] == 200
    present = make_again(c, ["h1", "h2", "h3"])
    c.dev("pause", "lease-store")
    assert c.get("/v1/vms/teller/id", via=["h4"], patience=10)["id"] == present["id"]
    c.dev("heal")


@pytest.mark.network_faults
def test_a_request_whose_caller_has_left_does_not_run_in_the_next_vm_of_its_name(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    assert once(c, "h4", "PUT", "/v1/vms/teller/inbox/branch/1", b"count")[0] == 200
    with closing(connect(c, "h4")) as link:
        c.dev("partition", "h4", from_=["h1", "h2", "h3", "lease-store"])
        link.request("PUT", "/v1/vms/teller/inbox/branch/2", b"settle invoice paid")
        time.sleep(0.05)
    make_again(c, ["h1", "h2", "h3"])
    c.dev("heal")
    time.sleep(3)  # In which it would arrive.
    assert not c.get("/v1/vms/teller/inbox")["clients"]


def test_commands_that_read_the_same_time_are_different_requests(steady_cluster, tmp_path):
    c = steady_cluster
    c.create_vm("clocked", guest="starter")
    source = f"""#include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec* now) {{
          *now = (struct timespec){{{int(time.time())}, 0}};
          return clock == CLOCK_REALTIME ? 0 : syscall(SYS_clock_gettime, clock, now);
        }}"""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"], input=source,
                   text=True, check=True)

    def send(name):
        command = [BUILD / "bin/keel", "--profile", c.profile, "--json", "vm", "send", "clocked", "count"]
        environment = os.environ | {"LD_PRELOAD": str(tmp_path / "clock.so"),
                                    "ASAN_OPTIONS": "verify_asan_link_order=0"}
        return json.loads(subprocess.check_output([*command, "--client", name], env=environment))

    with ThreadPoolExecutor(8) as pool:
        sent = list(pool.map(send, ["keel", "branch"] * 8))
    assert min(one["number"] for one in sent) % 10**9 == 0
    assert sorted(int(one["reply"]) for one in sent) == list(range(1, 17))


def test_vm_send_says_neither_done_nor_refused_of_what_may_have_run(steady_cluster, program):  # noqa: F811
    c = steady_cluster
    service = Service(c, program, "--env", "LISTEN=:8080")
    send = ["--profile", c.profile, "vm", "send", service.name, ""]
    with ThreadPoolExecutor() as pool:
        held = pool.submit(failure, *send, path="/hold")
        c.wait_for_vm(service.name, lambda vm: vm["open_requests"] == 1)
        c.keel("vm", "abandon", service.name, client="keel")
    assert held.result().code == UNKNOWN
    own = failure(*send, path="/raw")
    assert (own.code, "Keel's own" in own.message) == (UNKNOWN, True)
    c.keel("vm", "stop", service.name)
    assert (failure(*send).code, failure(*send, number=time.time_ns()).code) == (NO_QUORUM, UNKNOWN)


def test_vm_send_says_what_its_vm_waits_for(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.send("teller", "settle first paid")
    c.dev("pause", "bank")
    unanswered = failure("--profile", c.profile, "vm", "send", "teller", "settle second paid")
    assert unanswered.code == UNKNOWN and "went silent" not in unanswered.message
    assert "teller is running on h1: output waits" in unanswered.message
    c.dev("heal")


def test_a_queued_request_that_is_abandoned_never_runs(steady_cluster):
    c = steady_cluster
    c.create_vm("busy", guest="napper")
    assert c.send("busy", "nap") == "1"
    with ThreadPoolExecutor() as pool:
        answers = [pool.submit(once, c, "h4", "PUT", f"/v1/vms/busy/inbox/late/{n}") for n in (1, 2, 3)]
        c.wait_for_vm("busy", lambda vm: vm["queued_requests"] == 3)
        assert c.keel("vm", "abandon", "busy", client="late")["abandoned"] == 3
    assert {json.loads(answer.result()[1])["error"] for answer in answers} == {"abandoned"}
    assert c.send("busy", "count") == "2"


@pytest.mark.parametrize("interruption", ["stop", "failover"])
def test_a_program_hears_of_an_abandoned_request_when_it_next_runs(c, program, interruption):  # noqa: F811
    service = Service(c, program, "--env", "LISTEN=:8080", "--hosts", "h1,h2,h3")
    with pytest.raises(TimeoutError):
        c.call("PUT", f"/v1/vms/{service.name}/inbox/stuck/1?path=/hold", patience=1, timeout=0)
    wait_for(lambda: service.json(path="/holding") == 1, "the handler")
    if interruption == "stop":
        c.keel("vm", "stop", service.name)
    assert c.keel("vm", "abandon", service.name, client="stuck")["abandoned"] == 1
    if interruption == "stop":
        c.keel("vm", "start", service.name)
    else:
        c.dev("kill", "h1")
        c.dev("restart", "h1")
    wait_for(lambda: service.json(path="/holding") == 0, "its connection to close", timeout=20)


def test_a_stopped_vm_shows_the_swaps_that_it_owes_and_is_not_deleted_with_them(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"], safe_to_end="between-requests")
    c.dev("kill", "bank")
    with pytest.raises(TimeoutError):
        c.call("PUT", "/v1/vms/teller/inbox/a/1", b"settle a paid", patience=1, timeout=0)
    c.wait_for_vm("teller", lambda vm: vm["swaps_issued"] == 1)
    c.keel("vm", "stop", "teller")
    wait_for(lambda: any("output waits" in one["reason"] for one in c.keel("status")["problems"]), "status")
    assert sum(c.metric(host, "keel_vms_output_waiting") for host in c.hosts) == 1
    assert "--accept-loss" in failure("--profile", c.profile, "vm", "delete", "teller").message
    c.dev("restart", "bank")
    c.wait_for_vm("teller", lambda vm: vm["swaps_answered"] == 1)
    assert "waits for the outcome" in failure("--profile", c.profile, "vm", "delete", "teller").message
    c.keel("vm", "start", "teller")
    c.keel("vm", "delete", "teller")


@pytest.mark.network_faults
def test_a_stopped_vm_is_not_deleted_with_swaps_that_a_hung_bank_has_yet_to_fail(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.send("teller", "settle first paid")
    c.dev("pause", "bank")
    with pytest.raises(TimeoutError):
        c.call("PUT", "/v1/vms/teller/inbox/branch/1", b"settle second paid", patience=0.3, timeout=0)
    c.wait_for_vm("teller", lambda vm: vm["swaps_issued"] == 2)
    c.keel("vm", "stop", "teller")
    assert "--accept-loss" in failure("--profile", c.profile, "vm", "delete", "teller").message
    cut = c.dev("partition", "h4", from_=["h1"])["fault"]
    assert "--accept-loss" in failure("--profile", profile_of(c, "h4"), "vm", "delete", "teller").message
    c.dev("heal", cut)
    c.dev("heal", c.dev("kill", "h1", "h2", "h3")["fault"])
    c.wait_for_vm("teller", lambda vm: vm["state"] == "paused")
    assert "--accept-loss" in failure("--profile", c.profile, "vm", "delete", "teller").message
    c.dev("heal")


@pytest.mark.network_faults
def test_a_closed_request_that_a_link_delivers_late_does_not_run_in_the_next_vm_of_its_name(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    link = connect(c, "h1")
    c.dev("slow-net", "h1", delay_ms=10)
    with dropping("wall", f"{to_api_of(c, 'h1')} tcp sport {link.sock.getsockname()[1]}"):
        link.request("PUT", "/v1/vms/teller/inbox/branch/1", b"settle invoice paid")
        time.sleep(1)
        link.close()
        make_again(c, ["h1", "h2", "h3"])
    time.sleep(5)  # TCP tries again within this.
    assert not c.get("/v1/vms/teller/inbox")["clients"]


@pytest.mark.network_faults
def test_a_forget_lets_no_closed_request_run_again_and_turns_no_open_one_away(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    for host in ("h1", "h4"):  # So that each has met this primary.
        assert once(c, host, "PUT", "/v1/vms/teller/inbox/other/1", b"count")[0] == 200
    closed, staying = ({host: connect(c, host) for host in ("h1", "h4")} for _ in range(2))
    ports = ", ".join(str(link.sock.getsockname()[1]) for link in [*closed.values(), *staying.values()])
    for host in closed:
        c.dev("slow-net", host, delay_ms=10)
    with dropping("wall", f"tcp sport {{ {ports} }}"):
        for number, host in enumerate(closed, 1):
            request = "PUT", f"/v1/vms/teller/inbox/branch/{number}", f"settle {host} paid".encode()
            closed[host].request(*request)
            staying[host].request("PUT", f"/v1/vms/teller/inbox/{host}/1", b"count")
            time.sleep(0.3)
            closed[host].close()
            assert once(c, "h2", *request)[0] == 200
        c.keel("vm", "forget", "teller", "branch")
    assert [link.getresponse().status for link in staying.values()] == [200, 200]
    time.sleep(3)  # TCP tries again within this.
    assert c.send("teller", "count") == "settled 2 refused 0"


@contextmanager
def through_a_proxy(c, host):
    """Gives a connection, and a lock by which its link delays all that it sends."""
    delay = threading.Lock()

    def relay(listener):
        address, port = c.servers[host]["address"].split(":")
        with listener.accept()[0] as near, socket.create_connection((address, int(port))) as far:
            with suppress(OSError):
                while data := (ready := select.select([near, far], [], [])[0][0]).recv(65536):
                    with delay:
                        (far if ready is near else near).sendall(data)
            time.sleep(1)  # The close comes later still.

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        pool.submit(relay, listener)
        with closing(HTTPSConnection(c.servers[host]["address"], context=c.tls, timeout=60)) as link:
            link.sock = c.tls.wrap_socket(socket.create_connection(listener.getsockname()),
                                          server_hostname=link.host)
            link.request("GET", "/healthz")
            link.getresponse().read()
            yield link, delay


def test_a_closed_request_that_a_proxy_delivers_late_does_not_run_after_its_client_is_forgotten(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    request = "PUT", "/v1/vms/teller/inbox/branch/1", b"settle invoice paid"
    with through_a_proxy(c, "h1") as (link, delay), delay:
        link.request(*request)
        link.close()
        assert once(c, "h2", *request)[0] == 200
        c.keel("vm", "forget", "teller", "branch")
        time.sleep(0.3)
    assert c.send("teller", "count") == "settled 1 refused 0"


def test_a_closed_request_that_a_proxy_delivers_late_does_not_run_in_the_next_vm(c):
    c.create_vm("vm", guest="counter", hosts=["h1", "h2", "h3"])
    request = "PUT", "/v1/vms/vm/inbox/branch/1", b"count"
    with through_a_proxy(c, "h1") as (link, delay), delay:
        link.request(*request)
        link.close()
        assert once(c, "h2", *request)[0] == 200
        c.keel("vm", "delete", "vm")
        c.create_vm("vm", guest="counter", hosts=["h1", "h2", "h3"])
    assert c.send("vm", "count") == "1"


def test_a_vm_that_exits_with_a_swap_while_the_lease_store_is_down_is_not_deleted(c):
    hosts = ["h1", "h2", "h3"]
    c.create_vm("job", guest="starter", hosts=hosts)
    c.dev("kill", "bank")
    store = c.dev("kill", "lease-store")["fault"]
    c.send("job", "do swap=owed")
    c.send("job", "then exit=0")
    c.wait_for_vm("job", lambda vm: vm["state"] == "exited" and vm["swaps_issued"] == 1, via=["h1"])
    c.dev("kill", *hosts)
    c.dev("heal", store)
    c.wait_for_vm("job", lambda vm: vm["state"] == "unknown" and "no majority" in vm["reason"])
    with suppress(CommandFailed):
        c.keel("vm", "delete", "job")
    assert c.call("GET", "/v1/vms/job").status == 200


def test_a_vm_that_has_exited_with_a_swap_is_not_deleted_while_it_has_no_primary(c):
    hosts = ["h1", "h2", "h3"]
    c.dev("kill", "bank")
    c.keel("vm", "create", "owing", "--program", BUILD / "guests/starter", "--hosts", ",".join(hosts), "--",
           "swap=owing", "exit=0")
    c.wait_for_vm("owing", lambda vm: vm["state"] == "exited" and vm["swaps_answered"] == 0)
    c.dev("kill", *hosts)
    c.wait_for_vm("owing", lambda vm: vm["state"] == "unknown" and "no majority" in vm["reason"])
    assert "--accept-loss" in failure("--profile", c.profile, "vm", "delete", "owing").message
    c.keel("vm", "delete", "owing", "--accept-loss")


@pytest.mark.network_faults
def test_a_bank_that_is_over_a_second_away_is_paid(c):
    c.create_vm("teller", hosts=["h1", "h2", "h3"])
    c.send("teller", "settle first paid")
    c.dev("slow-net", "bank", delay_ms=550)
    time.sleep(3)  # For each host's ping to be late.
    assert c.send("teller", "settle second paid", timeout=15).startswith("settled")
    c.dev("heal")


def test_a_waiting_requests_body_crosses_the_network_once(steady_cluster):
    c, sent = steady_cluster, 'keel_network_bytes_total{direction="sent"}'
    c.create_vm("dozing", guest="napper", hosts=["h1", "h2", "h3"])
    c.send("dozing", "nap")
    before = c.metric("h4", sent)
    with ThreadPoolExecutor(40) as pool:
        answers = pool.map(lambda n: once(c, "h4", "PUT", f"/v1/vms/dozing/inbox/a/{n}", bytes(60_000)),
                           range(1, 41))
        assert {status for status, _ in answers} == {200}
    assert 1 <= (c.metric("h4", sent) - before) / (40 * 60_000) < 3


@pytest.mark.network_faults
def test_a_root_may_take_long_to_reach_its_primary(c):
    with tarfile.open(fileobj=(tar := io.BytesIO()), mode="w") as archive:
        archive.add(BUILD / "guests/starter", "app")
        (padding := tarfile.TarInfo("padding")).size = 56 << 20
        archive.addfile(padding, io.BytesIO(bytes(padding.size)))
    c.dev("slow-net", "h1", mbit_s=40)  # 12 s for the root.
    target = "/v1/vms/large/root?memory_mib=16&disk_mib=256&program=/app&hosts=h1,h2,h3"
    assert once(c, "h4", "PUT", target, tar.getvalue())[0] == 201
