"""No amount of waiting work ends a service. KEEL_STALL_SECONDS=60 gives the bank its full stall."""

import base64
import json
import os
import shutil
import time
import uuid
from collections import defaultdict
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from subprocess import PIPE, Popen
from threading import Thread

import pytest

from harness import BUILD, wait_for
from test_clients import issue, put
from test_languages import GO, SOURCES, output
from test_named_outlets import london  # noqa: F401
from test_restart import keel
from test_services import (Service, check_credits, example_program, parsed, program,  # noqa: F401
                           start_example)

STALL_SECONDS = float(os.environ.get("KEEL_STALL_SECONDS", 4))
INBOX = 2048
ONE_THREAD = BUILD / "guests/one_thread"


class Crowd:
    """Thousands of requests at once, under one name. Each gives a future of its status and answer."""

    def __init__(self, service, process):
        self.service, self.process = service, process
        self.futures = {}
        self.refusals = 0

    def send(self, number, body, query=""):
        target = f"/v1/vms/{self.service.name}/inbox/crowd/{number}{query}"
        future = self.futures[target] = Future()
        print(target, base64.b64encode(body).decode(), file=self.process.stdin, flush=True)
        return future

    def kill(self, host):
        self.service.cluster.dev("kill", host)
        print("dead", self.service.cluster.servers[host]["address"], file=self.process.stdin, flush=True)

    def read_answers(self):
        for line in self.process.stdout:
            if not line.endswith("\n"):
                break
            target, status, answer = line.split(" ")
            self.refusals += status == "429"
            self.futures.pop(target).set_result((int(status), base64.b64decode(answer)))


@pytest.fixture(scope="module")
def crowd_of(tmp_path_factory):
    path = tmp_path_factory.mktemp("crowd") / "crowd"
    output(GO, "build", "-o", path, SOURCES / "crowd.go")

    @contextmanager
    def start(service, holder=""):
        cluster = service.cluster
        folder = cluster.directory / "clients" / holder if holder else cluster.directory
        with Popen([path, folder, *(cluster.servers[host]["address"] for host in cluster.hosts)], stdin=PIPE,
                   stdout=PIPE, text=True) as process:
            crowd = Crowd(service, process)
            reader = Thread(target=crowd.read_answers)
            reader.start()
            try:
                yield crowd
            except BaseException:
                process.kill()  # It would repeat its requests to an ended service for ever.
                raise
            finally:
                process.stdin.close()
                reader.join()
    return start


@pytest.fixture
def service(steady_cluster, program):  # noqa: F811
    return Service(steady_cluster, program, "--env", "LISTEN=:8080")


@contextmanager
def stalled_bank(cluster):
    cluster.bank("stall", seconds=3600)
    try:
        yield
    finally:
        cluster.bank("stall", seconds=0)


def body_of(future):
    status, answer = future.result(300)
    assert status == 200, answer
    reply = parsed(answer)
    assert reply.status == 200, reply.body
    return reply.body


def open_requests(service, count):
    return service.cluster.wait_for_vm(service.name, lambda vm: vm["open_requests"] == count)


@pytest.mark.parametrize("language", ["go", "rust", "cpp", "python"])
def test_an_example_outlasts_a_stall_of_the_bank_and_a_failover(start_cluster, crowd_of, language, tmp_path):
    cluster = start_cluster(stand_ins=True)
    if language == "python":
        service = start_example(cluster, language, tmp_path / "root")
    else:
        service = Service(cluster, example_program(language, tmp_path))
    before = cluster.wait_until_protected(service.name)
    sent, live = {}, list(cluster.hosts)

    def send(number):
        sent[number] = crowd.send(number, f"a{number % 1500} {number}".encode())

    def fill(seconds):
        """Sends 1,000 a second for this long, and until the inbox is at its limit and refuses."""
        began, first, refusals = time.monotonic(), len(sent), crowd.refusals
        while True:
            while len(sent) < first + (time.monotonic() - began) * 1000:
                send(len(sent) + 1)
            time.sleep(0.01)
            if (elapsed := time.monotonic() - began) > seconds:
                vm = cluster.vm(service.name, live)
                assert vm["exit"] is None and vm["open_requests"] <= INBOX and elapsed < seconds + 60, vm
                if vm["open_requests"] == INBOX and crowd.refusals > refusals:
                    return

    def check_bank(numbers):
        credits = defaultdict(list)
        for number in numbers:
            credits[f"a{number % 1500}"].append((int(body_of(sent[number])), number))
        check_credits(cluster, credits)

    with crowd_of(service) as crowd:
        with stalled_bank(cluster):
            fill(STALL_SECONDS / 2)
            killed = cluster.vm(service.name)["primary"]
            crowd.kill(killed)
            live.remove(killed)
            fill(STALL_SECONDS / 2)
            assert cluster.vm(service.name, live)["generation"] > before["generation"]
        refused = {number for number, future in sent.items() if future.result(300)[0] == 429}
        assert refused and len(sent) - len(refused) >= INBOX
        check_bank(sent.keys() - refused)
        print(f"{language}: {len(sent)} sent, {len(refused)} refused")

        again = sorted(refused)
        for first in range(0, len(again), 500):
            for number in (batch := again[first:first + 500]):
                send(number)
            for number in batch:
                sent[number].result(300)
        check_bank(sent)
    cluster.dev("restart", killed)
    assert cluster.events(kind="runner_failed") == []


def test_requests_that_a_program_has_not_accepted_go_to_the_next(steady_cluster, crowd_of):
    service = Service(steady_cluster, ONE_THREAD, "--restart", "on-failure", "--reconciles")
    with crowd_of(service) as crowd:
        with stalled_bank(steady_cluster):
            fatal = crowd.send(1, b"crash")
            steady_cluster.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 1)
            waiting = [crowd.send(number, b"count") for number in range(2, 22)]
            open_requests(service, 21)
        assert json.loads(fatal.result(60)[1])["error"] == "abandoned"
        assert sorted(int(body_of(future)) for future in waiting) == list(range(1, 21))


@pytest.mark.parametrize("count, size, concurrency", [(141, 60000, INBOX), (INBOX, 1, INBOX), (INBOX, 1, 17)])
def test_stuck_requests_keep_nobody_else_out_and_can_be_ended(service, crowd_of, count, size, concurrency):
    c = service.cluster
    c.keel("vm", "set", service.name, concurrency=concurrency)
    issue(c, "stuck")
    with crowd_of(service, "stuck") as crowd:
        stuck = [crowd.send(number, bytes(size), "?path=/hold") for number in range(1, count + 1)]
        open_requests(service, count)
        c.wait_for_vm(service.name, lambda vm: vm["queued_requests"] < count - 16)
        assert all(service.json(bytes(60000))["size"] == 60000 for _ in range(20))
        if size > 1:
            c.wait_for_vm(service.name, lambda vm: vm["stuck_requests"] == count)
            reasons = {one["vm"]: one["reason"] for one in c.keel("status")["problems"]}
            assert "keel vm requests" in reasons[service.name]
            assert f"{count} open requests" in keel(c, "vm", "show", service.name).stdout
        listed = c.keel("vm", "requests", service.name)["requests"]
        assert {one["owner"] for one in listed} == {"client:stuck"}
        assert {one["state"] for one in listed} == {"taken", "queued"}
        assert c.call("POST", f"/v1/vms/{service.name}/abandon").status == 400
        assert c.keel("vm", "abandon", service.name, client="crowd", number=count)["abandoned"] == 1
        assert c.keel("vm", "abandon", service.name, owner="client:stuck")["abandoned"] == count - 1
        assert {json.loads(future.result(60)[1])["error"] for future in stuck} == {"abandoned"}
        assert crowd.send(1, bytes(size), "?path=/hold").result(60) == stuck[0].result()
    assert (c.vm(service.name)["open_requests"], c.vm(service.name)["reason"]) == (0, "")
    wait_for(lambda: service.json(path="/holding") == 0, "the program to see its connections close")
    assert service.json()["count"] < 100 + count // 2


def test_requests_that_take_much_memory_are_given_only_as_it_allows(cluster, program, crowd_of):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080")
    primary = cluster.wait_until_protected(service.name)["primary"]
    with crowd_of(service) as crowd:
        with stalled_bank(cluster):
            heavy = [crowd.send(n, f"number={n}&key=k{n}&value=v".encode(), "?path=/swap?kib=1024")
                     for n in range(1, 301)]
            open_requests(service, 300)
            time.sleep(2)  # In which it would die.
            crowd.kill(primary)
            cluster.dev("restart", primary)
            open_requests(service, 300)
            time.sleep(2)
        assert all(json.loads(body_of(future))["status"] == 200 for future in heavy)


def test_a_crowd_of_cheap_requests_does_not_vouch_for_a_crowd_of_dear_ones(
        cluster, program, crowd_of):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--memory", 128, "--concurrency", 16)
    with crowd_of(service) as crowd:
        for first, count, kib in ((1, 100, 1), (101, 200, 4096)):
            with stalled_bank(cluster):
                sent = [crowd.send(n, f"number={n}&key=k{n}&value=v".encode(), f"?path=/swap?kib={kib}")
                        for n in range(first, first + count)]
                open_requests(service, count)
                time.sleep(2)  # In which it would die.
            assert all(json.loads(body_of(future))["status"] == 200 for future in sent)


def test_handlers_that_sit_idle_before_they_take_memory_do_not_look_cheap(
        cluster, program, crowd_of):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--memory", 128)
    with crowd_of(service) as crowd:
        def send(numbers, query):
            return [crowd.send(n, f"number={n}&key=k{n}&value=v".encode(), query) for n in numbers]

        for first in range(1, 1001, 100):
            assert all(map(body_of, send(range(first, first + 100), "?path=/swap")))
        with stalled_bank(cluster):
            sent = send(range(1001, 1301), "?path=/swap?kib=1024%26idle_ms=1500")
            time.sleep(6)  # In which it would die.
            open_requests(service, 300)
        assert all(json.loads(body_of(future))["status"] == 200 for future in sent)


def taken(service, count, of):
    return service.cluster.wait_for_vm(
        service.name, lambda vm: (vm["open_requests"], vm["queued_requests"]) == (of, of - count))


def payments(crowd, numbers, query):
    return [crowd.send(n, f"number={n}&key=k{n}&value=v".encode(), query) for n in numbers]


def test_a_service_is_given_its_number_of_requests_which_can_change_while_it_runs(service, crowd_of):
    c = service.cluster
    with crowd_of(service) as crowd:
        held = [crowd.send(number, b"", "?path=/hold") for number in range(1, 41)]
        assert (taken(service, 16, of=40)["places"], c.vm(service.name)["concurrency"]) == (16, None)
        wait_for(lambda: f"{service.name}: all 16 of its places" in "".join(
            f"{one['vm']}: {one['reason']}" for one in c.keel("status")["problems"]), "the status to say why")
        c.keel("vm", "set", service.name, concurrency=30)
        taken(service, 30, of=40)
        assert "concurrency  30" in keel(c, "vm", "show", service.name).stdout
        c.keel("vm", "set", service.name, concurrency=41)
        taken(service, 40, of=40)
        assert crowd.send(41, b"", "?path=/release").result(30)[0] == 200
        assert all(body_of(future) == b"" for future in held)
    assert c.call("POST", f"/v1/vms/{service.name}/concurrency?concurrency=2049").status == 400
    c.keel("vm", "set", service.name, concurrency=0)
    assert c.vm(service.name)["places"] == 16


def test_the_number_outlasts_a_restart_a_failover_and_an_export(
        cluster, program, crowd_of, tmp_path):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--concurrency", 3)
    cluster.keel("vm", "restart", service.name, program=program, env="KEY=1")
    cluster.keel("vm", "export", service.name, tmp_path / "export")
    cluster.keel("vm", "import", "copy", tmp_path / "export")
    assert cluster.vm("copy")["concurrency"] == 3
    with crowd_of(service) as crowd:
        for number in range(1, 11):
            crowd.send(number, b"", "?path=/hold")
        before = taken(service, 3, of=10)
        crowd.kill(before["primary"])
        cluster.dev("restart", before["primary"])
        cluster.wait_for_vm(service.name, lambda vm: vm["generation"] > before["generation"] and
                            "all 3 of its places" in vm["reason"])
        taken(service, 3, of=10)
        cluster.keel("vm", "delete", service.name)


@pytest.mark.parametrize("count, size, options", [
    (400, 0, ["--memory", 128]), (28, 60000, []), (100, 0, ["--env", "TICK_MS=500"])], ids=str)
def test_open_requests_may_wait_for_one_that_is_behind_them(
        cluster, program, crowd_of, count, size, options):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--concurrency", count + 1, *options)
    with crowd_of(service) as crowd:
        held = [crowd.send(number, bytes(size), f"?path=/hold/{uuid.uuid4()}")
                for number in range(1, count + 1)]
        cluster.wait_for_vm(
            service.name, lambda vm: (vm["open_requests"], vm["queued_requests"]) == (count, 0), timeout=10)
        cluster.keel("vm", "move", service.name)
        assert crowd.send(count + 1, b"", "?path=/release").result(5)[0] == 200
        assert all(body_of(future) == b"" for future in held)


@pytest.mark.parametrize("earlier, paid", [(8, 0), (0, 0), (7, 1)])
def test_a_request_passes_long_polls_of_its_path(service, crowd_of, earlier, paid):
    with crowd_of(service) as crowd:
        sent = [crowd.send(n + 1, b"", "?path=/swap?idle_ms=2000") for n in range(earlier)]
        sent += [crowd.send(9, b"number=1&key=k&value=v", "?path=/swap?idle_ms=500") for _ in range(paid)]
        assert all(map(body_of, sent))
        for number in range(11, 19):
            crowd.send(number, b"", "?path=/swap?idle_ms=14000")
        open_requests(service, 8)
        try:
            assert crowd.send(19, b"", "?path=/swap").result(6)[0] == 200
        finally:
            service.cluster.keel("vm", "delete", service.name, accept_loss=bool(paid))


@contextmanager
def dead_outlet(cluster, london, program, memory):  # noqa: F811
    for host in cluster.hosts:
        london.tell(host)
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--memory", memory, "--outlet", "default",
                      "--outlet", "london")
    assert service.swap(number=0, key="first", value="v", outlet="/london")[0] == 200
    london.stop()
    try:
        yield service
    finally:
        london.start()


def test_a_dead_outlet_does_not_take_all_the_places(cluster, london, program, crowd_of):  # noqa: F811
    with ExitStack() as outage:
        service = outage.enter_context(dead_outlet(cluster, london, program, 64))
        with crowd_of(service) as crowd:
            waiting = payments(crowd, range(1, 101), "?path=/swap?outlet=/london")
            open_requests(service, 100)
            assert crowd.send(101, b"number=1&key=k&value=v", "?path=/swap").result(5)[0] == 200
            outage.close()
            assert all(json.loads(body_of(future))["status"] == 200 for future in waiting)


def test_swaps_at_a_dead_outlet_that_no_request_awaits_free_no_places(
        cluster, london, program, crowd_of):  # noqa: F811
    with dead_outlet(cluster, london, program, 64) as service, crowd_of(service) as crowd:
        payments(crowd, range(1, 11), "?path=/swap?outlet=/london")
        cluster.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 11 and "london" in vm["reason"])
        assert cluster.keel("vm", "abandon", service.name, client="crowd")["abandoned"] == 10
        cluster.keel("vm", "set", service.name, concurrency=4)
        for number in range(11, 21):
            crowd.send(number, b"", "?path=/hold")
        open_requests(service, 10)
        taken(service, 4, of=10)
        cluster.keel("vm", "abandon", service.name, client="crowd")


def test_requests_that_repeat_swaps_at_a_dead_outlet_give_up_their_places(
        cluster, london, program, crowd_of):  # noqa: F811
    with ExitStack() as outage:
        service = outage.enter_context(dead_outlet(cluster, london, program, 64))
        with crowd_of(service) as crowd:
            payments(crowd, range(1, 21), "?path=/swap?outlet=/london")
            cluster.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 21)
            assert cluster.keel("vm", "abandon", service.name, client="crowd")["abandoned"] == 20
            again = [crowd.send(20 + n, f"number={n}&key=k{n}&value=v".encode(), "?path=/swap?outlet=/london")
                     for n in range(1, 21)]
            open_requests(service, 20)
            with outage:
                assert crowd.send(41, b"number=1&key=k&value=v", "?path=/swap").result(5)[0] == 200
            assert all(json.loads(body_of(future))["status"] == 200 for future in again)


def test_slow_swaps_keep_their_requests_places(cluster, london, program, crowd_of):  # noqa: F811
    for host in cluster.hosts:
        london.tell(host)
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--concurrency", 4, "--outlet", "default",
                      "--outlet", "london")
    assert service.swap(number=0, key="first", value="v")[0] == 200
    cluster.bank("behave", reply_ms=[5000, 5000])
    with crowd_of(service) as crowd:
        sent = payments(crowd, range(1, 9), "?path=/swap")

        def all_are_paid():
            vm = cluster.vm(service.name)
            assert vm["open_requests"] - vm["queued_requests"] <= 4
            return all(map(Future.done, sent))
        wait_for(all_are_paid, "the payments", 120)
    assert all(json.loads(body_of(future))["status"] == 200 for future in sent)


@pytest.mark.parametrize("kib", [0, 1024])
def test_requests_for_a_dead_outlet_do_not_use_up_the_memory(
        cluster, london, program, crowd_of, kib):  # noqa: F811
    with ExitStack() as outage:
        service = outage.enter_context(dead_outlet(cluster, london, program, 64))
        with crowd_of(service) as crowd:
            waiting = payments(crowd, range(1, 801), f"?path=/swap?outlet=/london%26kib={kib}")
            open_requests(service, 800)
            time.sleep(3)  # In which it would die.
            assert 16 < 800 - open_requests(service, 800)["queued_requests"] < 800
            outage.close()
            assert all(json.loads(body_of(future))["status"] == 200 for future in waiting)


def test_a_payment_passes_more_for_a_dead_outlet_than_the_memory_holds(
        cluster, london, program, crowd_of):  # noqa: F811
    with ExitStack() as outage:
        service = outage.enter_context(dead_outlet(cluster, london, program, 24))
        with crowd_of(service) as crowd:
            payments(crowd, range(1, 501), "?path=/swap?outlet=/london")
            open_requests(service, 500)
            with outage:
                assert crowd.send(501, b"number=1&key=k&value=v", "?path=/swap").result(5)[0] == 200


def test_handlers_that_sleep_for_long_before_they_take_memory_do_not_end_a_service(
        cluster, program, crowd_of):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--concurrency", 8)
    cluster.bank("behave", reply_ms=[4000, 4000])
    with crowd_of(service) as crowd:
        assert all(map(body_of, payments(crowd, range(1, 33), "?path=/swap?kib=3072%26idle_ms=4000")))


@pytest.mark.parametrize("kib, concurrency", [(1024, 0), (4096, 8), (16384, 1)])
def test_very_dear_requests_amid_cheap_ones_do_not_end_a_service(
        cluster, program, crowd_of, kib, concurrency):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--concurrency", concurrency)
    cluster.bank("behave", reply_ms=[100, 110])
    with crowd_of(service) as crowd:
        sent = [crowd.send(n, f"number={n}&key=k{n}&value=v".encode(),
                           f"?path=/swap?idle_ms=50%26kib={kib * (n > 64)}") for n in range(1, 97)]
        vm = cluster.wait_for_vm(service.name, lambda vm: vm["exit"] or all(map(Future.done, sent)),
                                 timeout=300)
        assert vm["exit"] is None
        assert all(map(body_of, sent))


def test_a_service_that_dear_requests_end_accounts_for_every_request_and_swap(
        cluster, program, crowd_of):  # noqa: F811
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--restart", "always", "--reconciles")
    cluster.bank("behave", reply_ms=[100, 110])
    with crowd_of(service) as crowd:
        sent = {f"k{n}": crowd.send(n, f"number={n}&key=k{n}&value=v".encode(),
                                    f"?path=/swap?idle_ms=50%26kib={16384 * (n > 64)}") for n in range(1, 97)}
        ends = {key: future.result(120) for key, future in sent.items()}
    abandoned = {key for key, (status, _) in ends.items() if status != 200}
    assert abandoned and {json.loads(ends[key][1])["error"] for key in abandoned} == {"abandoned"}
    confirmed = sent.keys() - abandoned
    assert all(json.loads(body_of(sent[key]))["status"] == 200 for key in confirmed)
    cluster.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == vm["swaps_answered"])
    paid = [base64.b64decode(line["key"]).decode() for line in cluster.audit() if line["kind"] == "applied"]
    owed = {swap["key"] for swap in cluster.keel("vm", "swaps", service.name)["swaps"]}
    print(f"{len(abandoned)} abandoned, {len(set(paid) & abandoned)} of them paid, {len(owed)} owed")
    assert len(paid) == len(set(paid)) and confirmed | owed == set(paid) <= sent.keys()


def test_a_program_that_has_used_up_its_memory_can_still_write_and_answer(steady_cluster, tmp_path):
    shutil.copy(ONE_THREAD, tmp_path)
    service = Service(steady_cluster, "/one_thread", "--root", tmp_path, "--memory", 32)
    assert int(service.ask(b"fill").body) == 4 * 2**20
    assert service.ask(bytes(2000)).body == b"2"


def test_a_service_is_told_whose_certificate_sent_a_request(steady_cluster, service):
    issue(steady_cluster, "branch-7")
    for number, host in enumerate(steady_cluster.hosts, 1):
        reply = put(steady_cluster, "branch-7", service.name, "head-office", number, via=[host])
        headers = json.loads(parsed(reply.encode()).body)["headers"]
        assert (headers["Keel-Client"], headers["Keel-Owner"]) == (["head-office"], ["client:branch-7"])
    assert steady_cluster.vm(service.name)["old_kernel"] is False
