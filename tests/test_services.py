"""HTTP services that use no Keel library: what reaches them, what their clients get, and their swaps."""

import base64
import http.client
import io
import itertools
import json
import os
import random
import shutil
import sqlite3
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlencode

import pytest

from declarations import BETWEEN_REQUESTS
from harness import BUILD, CommandFailed, wait_for
from test_clients import issue, put
from test_hostile_text import on_a_terminal
from test_languages import GO, RUSTC, SOURCES, output
from test_restart import REFUSED, STARTER, keel, repeating

EXAMPLES = Path(__file__).parent.parent / "examples"
FAULTS = int(os.environ.get("KEEL_EXAMPLE_FAULTS", 4))
NAMES = (f"vm{number}" for number in itertools.count())


def parsed(reply, method=None):
    """By a parser other than the kernel's."""
    response = http.client.HTTPResponse(SimpleNamespace(makefile=lambda _: io.BytesIO(reply)), method=method)
    response.begin()
    return SimpleNamespace(status=response.status, headers=response.headers, body=response.read())


class Service:
    def __init__(self, cluster, program, *options):
        self.cluster, self.program, self.name = cluster, program, next(NAMES)
        cluster.keel("vm", "create", self.name, "--program", program, "--http", 8080, *options)

    def put(self, body=b"", number=None, **parts):
        target = f"/v1/vms/{self.name}/inbox/east/{number or next(self.cluster.numbers)}"
        target += f"?{urlencode(parts)}" if parts else ""
        return self.cluster.call("PUT", target, body, timeout=90)

    def ask(self, body=b"", **options):
        answer = self.put(body, **options)
        assert answer.status == 200, answer.body
        return parsed(answer.body)

    def json(self, body=b"", **options):
        return json.loads(self.ask(body, **options).body)

    def swap(self, ms=0, outlet="", **form):
        answer = self.json(urlencode(form).encode(), path=f"/swap?ms={ms}&outlet={outlet}")
        self.tries = answer["tries"]
        return answer["status"], answer["found"], answer["body"]

    def restart(self, *options):
        self.cluster.keel("vm", "restart", self.name, "--program", self.program, *options)

    def swaps_issued(self):
        return self.cluster.vm(self.name)["swaps_issued"]


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("go") / "service"
    output(GO, "build", "-o", path, SOURCES / "service.go")
    return path


@pytest.fixture
def start(steady_cluster, program):
    return lambda *options: Service(steady_cluster, program, "--env", "LISTEN=:8080", *options)


@pytest.mark.parametrize("address", [":8080", "127.0.0.1:8080", "[::1]:8080"])
def test_a_request_arrives_once_with_its_client_and_number(start, address):
    service = start("--env", f"LISTEN={address}")
    seen = service.json(b"\0\r\n\xff", number=7)
    assert (seen["method"], seen["path"], base64.b64decode(seen["body"])) == ("POST", "/", b"\0\r\n\xff")
    assert (seen["headers"]["Keel-Client"], seen["headers"]["Keel-Number"]) == (["east"], ["7"])
    assert service.json(b"\0\r\n\xff", number=7) == seen
    assert service.put(b"\0\r\n\xff", number=7, path="/other").status == 409
    largest = service.json(bytes(65536), number=8)
    assert (largest["size"], largest["count"]) == (65536, 2)


def test_a_client_chooses_the_method_and_path_but_cannot_add_to_the_head(start, steady_cluster):
    service = start()
    sent = steady_cluster.keel("vm", "send", service.name, "{}", method="PATCH", path="/a%20b?c=d&e",
                               content_type="application/json")
    seen = json.loads(parsed(sent["reply"].encode()).body)
    assert (seen["method"], seen["path"]) == ("PATCH", "/a%20b?c=d&e")
    assert seen["headers"]["Content-Type"] == ["application/json"]
    head = parsed(service.put(method="HEAD").body, "HEAD")
    assert (head.status, head.body) == (200, b"") and int(head.headers["Content-Length"]) > 0
    for parts in ({"method": ""}, {"method": "GET /"}, {"path": "a"}, {"path": "/\r\nKeel-Client: x"},
                  {"content_type": "a\r\nKeel-Client: x"}):
        assert service.put(**parts).status == 400
    lookalike = b"\0keel-http\x9d\x3b\xe1\x57\nDELETE\n/all\n\n"
    seen = service.json(lookalike)
    assert (seen["method"], base64.b64decode(seen["body"]), seen["count"]) == ("POST", lookalike, 3)


def test_a_terminal_shows_a_response_as_plain_lines(start, steady_cluster):
    shown = on_a_terminal("--profile", steady_cluster.profile, "vm", "send", start().name, "--path", "/raw",
                          "HTTP/1.1 200 OK\r\n\r\na\rb")
    assert shown == b"HTTP/1.1 200 OK\nContent-Length: 3\n\na\\x0db\n"


def test_any_response_or_none_gives_the_client_a_definite_reply(start):
    service = start()
    chunked = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
    cases = [
        (b"HTTP/1.1 503 Busy\r\nKeel-Error: full\r\nContent-Length: 2\r\n\r\nno", 503, None, b"no"),
        (b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 404 Not Found\r\n\r\nto the end", 404, None, b"to the end"),
        (chunked + b"1\r\na\r\n2\r\nbc\r\n0\r\n\r\n", 200, None, b"abc"),
        (b"HTTP/1.1 200 OK\r\n\r\n" + bytes(16000), 200, None, bytes(16000)),
        (b"HTTP/1.1 200 OK\r\n\r\n" + bytes(60000), 200, None, bytes(60000)),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 1048577\r\n\r\n", 502, "too-large", None),
        (chunked + b"0\r\nLong: " + b"a" * 60000, 502, "too-large", None),
        (b"", 502, "no-response", None),
        (b"HTTP/1.1 010 Odd\r\n\r\n", 502, "no-response", None),
        (b"hello\r\n\r\n", 502, "no-response", None),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhalf", 502, "no-response", None),
        (chunked + b"1\r\na\r\n", 502, "no-response", None),
    ]
    for number, (response, status, error, body) in [*enumerate(cases, 1)] * 2:
        reply = service.ask(response, number=number, path="/raw")
        assert (reply.status, reply.headers["Keel-Error"]) == (status, error), response[:80]
        assert body in (None, reply.body)
    assert service.json(number=100)["count"] == len(cases) + 1


def test_replies_of_up_to_a_mebibyte_are_given_and_outlive_a_failover(start_cluster, program):
    cluster = start_cluster(stand_ins=True)
    service = Service(cluster, program, "--env", "LISTEN=:8080")
    asked = [*enumerate([(20_000, ""), *[(1_040_000, kind) for kind in ("", "&sized") * 5]], 1)]

    def check():
        for number, (size, kind) in asked:
            reply = service.ask(number=number, path=f"/receipt?bytes={size}{kind}")
            assert (reply.status, reply.body == bytes([number]) * size) == (200, True)
    check()
    primary = cluster.wait_until_protected(service.name)["primary"]
    cluster.dev("kill", primary)
    cluster.dev("restart", primary)
    check()
    for number, kind in enumerate(("", "&sized"), 100):
        reply = service.ask(number=number, path=f"/receipt?bytes={2**20}{kind}")
        assert reply.headers["Keel-Error"] == "too-large"
    assert service.json(number=102)["count"] == len(asked) + 3


def test_requests_wait_while_nothing_listens_and_listening_is_being_up(start, steady_cluster):
    service = start("--env", "LISTEN_AFTER_MS=1000", "--up-after", 3600, "--no-wait")
    assert service.json()["count"] == 1
    steady_cluster.wait_for_vm(service.name, lambda vm: vm["protected"] and vm["program"]["up"])
    service.ask(path="/rest")
    assert service.json()["count"] == 3
    with pytest.raises(CommandFailed, match="exited with code 2 before it was up"):
        service.restart("--env", "LISTEN=nonsense")
    assert service.json()["count"] == 4


def test_a_limit_for_the_collector_that_an_operator_sets_is_the_only_one(start):
    given = start("--env", "GOMEMLIMIT=off").json()["environment"]
    assert [text for text in given if text.startswith("GOMEMLIMIT=")] == ["GOMEMLIMIT=off"]


def test_a_restart_keeps_the_variables_and_the_port_that_it_is_not_given(start, steady_cluster):
    odd = "[1,2] = 'é'\n"
    service = start("--env", f"ODD={odd}", "--env", "EMPTY=", "--env", "OLD=1")

    def check(port, **variables):
        shown = steady_cluster.vm(service.name)["program"]
        assert (shown["http"], shown["env"]) == (port, variables)
        given = dict(text.split("=", 1) for text in service.json()["environment"])
        assert given["KEEL_HTTP_PORT"] == str(port)
        assert given.pop("GOMEMLIMIT") == "40MiB"
        assert {name: given[name] for name in given if not name.startswith(("KEEL_", "GLIBC_"))} == variables

    service.restart()
    check(8080, LISTEN=":8080", ODD=odd, EMPTY="", OLD="1")
    service.restart("--http", 80, "--env", "LISTEN=:80", "--unset-env", "OLD")
    check(80, LISTEN=":80", ODD=odd, EMPTY="")
    shown = [line.split() for line in keel(steady_cluster, "vm", "show", service.name).stdout.splitlines()]
    assert ["HTTP", "port", "80"] in shown and ["variable", "LISTEN=:80"] in shown
    for bad in (["--env", "A"], ["--env", "=1"], ["--env", b"A=\xff"], ["--env", "KEEL_HTTP_PORT=1"],
                ["--env", "A=" + "a" * 65536], ["--http", 4], ["--http", 65536]):
        done = keel(steady_cluster, "vm", "restart", service.name, "--program", service.program, *bad)
        assert done.returncode in (2, REFUSED), bad
    check(80, LISTEN=":80", ODD=odd, EMPTY="")


def test_a_program_with_no_port_never_gets_a_method_or_path(start, steady_cluster):
    service = start("--env", "LISTEN_AFTER_MS=3600000", "--up-after", 0)
    with ThreadPoolExecutor(2) as clients:
        with_path = clients.submit(service.put, path="/elsewhere")
        plain = clients.submit(service.put, b"count")
        steady_cluster.wait_for_vm(service.name, lambda vm: vm["open_requests"] == 2)
        service.program = STARTER
        service.restart("--http", 0, "--finish-within", 0)
        assert (with_path.result().status, plain.result().body) == (400, b"1")
    assert service.put(b"count").body == b"2"
    assert steady_cluster.vm(service.name)["open_requests"] == 0


def test_requests_that_would_fill_the_memory_wait_and_then_run_once(start, steady_cluster):
    service = start("--memory", 32)
    with ThreadPoolExecutor(80) as clients:
        replies = [clients.submit(service.ask, bytes(60000), path="/hold") for _ in range(80)]
        vm = steady_cluster.wait_for_vm(service.name, lambda vm: vm["open_requests"] == 80)
        assert vm["queued_requests"] >= 80 - 4 * 2**20 // 61000
        issue(steady_cluster, "other")
        released = put(steady_cluster, "other", service.name, "other", "1?path=/release")
        assert parsed(released.encode()).status == 200
    assert [reply.result().status for reply in replies] == [200] * 80
    assert service.json(bytes(60000))["count"] == 82


def test_a_swap_is_made_once_for_its_number(start):
    service = start()
    key, value = "a key & more", "é+%\0"
    for _ in range(2):
        assert service.swap(number=1, key=key, value=value) == (200, "", "")
        assert service.swap(number=2, key=key, expected="", value="b") == (409, "value", value)
        assert service.swap(number=3, key=key, expected=value, value="") == (200, "", "")
        assert service.swap(number=4, key="absent", expected="", value="b") == (409, "nothing", "")
    assert service.swap(number=1, key=key, value="other")[0] == 422
    for form in ({}, {"number": "x"}, {"number": -1}, {"number": 5, "expect": "typo"}):
        assert service.swap(key="k", value="v", **form)[0] == 400
    for size in (4097, 40000):
        assert service.swap(number=5, key="k", value="v" * size)[0] == 413
    assert service.swap(number=5, key="\1" * 256, expected="\1" * 4096, value="\1" * 4096)[0] == 409
    assert service.swaps_issued() == 5


def test_a_library_that_times_out_and_retries_makes_one_swap(start, steady_cluster):
    service = start()
    steady_cluster.bank("stall", seconds=2)
    assert service.swap(ms=5, number=1, key="impatient", value="v") == (200, "", "")
    assert service.tries > 1
    assert service.swaps_issued() == 1


def test_an_old_number_never_runs_again(cluster, program):
    """It needs a bank of its own, since other tests set the same keys."""
    service = Service(cluster, program, "--env", "LISTEN=:8080", "--memory", 256)
    cluster.bank("stall", seconds=2)  # So that more are asked for than may be open.
    assert service.json(path="/many?count=17000&at_once=1100") == {"200": 8500, "409": 8500}
    for number in (5001, 5002, 7, 17000):
        assert service.swap(number=number, key="bob", value="v")[0] == 422
    assert service.swap(number=1, key="many1", value="v") == (200, "", "")
    assert service.swap(number=5001, key="many5001", value="v") == (200, "", "")
    assert service.swap(number=5002, key="many5002", value="v", expected="x") == (409, "forgotten", "")
    assert service.swaps_issued() == 17000


def test_a_forgotten_number_is_refused_and_a_second_counter_goes_on(start):
    service = start("--memory", 32)
    assert service.swap(number=1, key="alice", value="v")[0] == 200
    assert service.json(path=f"/many?count=40000&at_once=64&base={10**12}&gap=1").keys() == {"200", "409"}
    for key in ("alice", "bob"):
        assert service.swap(number=1, key=key, value="v")[0] == 410
    for number in (0, 2, 10**12 + 3):
        assert service.swap(number=number, key=f"unused{number}", value="v")[0] == 200
    assert service.swaps_issued() == 40004


def test_past_the_limit_on_runs_an_unused_number_is_never_gone(start):
    service = start("--memory", 32)
    step, count = 10_000, 72_000  # Too long for a stride, and more than the runs that fit.
    for done in range(0, count, 8000):
        path = f"/many?count=8000&at_once=64&base={done * step}&gap={step - 1}"
        assert service.json(path=path).keys() <= {"200", "409"}
    assert service.swap(number=step + 1, key="passed", value="v")[0] == 416
    assert service.swap(number=count * step + 1, key="ahead", value="v")[0] == 200
    assert service.swaps_issued() == count + 1


def example_program(language, folder):
    if language == "cpp":
        shutil.copy(BUILD / "guests/example", folder / "settle")
    else:
        output(*{"go": [GO, "build", "-o", "settle", EXAMPLES / "go/settle.go"],
                 "rust": [RUSTC, "-O", "--edition=2021", "-Ctarget-feature=+crt-static",
                          EXAMPLES / "rust/settle.rs"]}[language], cwd=folder)
    return folder / "settle"


def start_example(cluster, language, root):
    root.mkdir()
    if language == "python":
        output(EXAMPLES / "python/make-root", root)
        return Service(cluster, "/usr/bin/python3", "--root", root, "--env", "JOURNAL=/journal", "--memory",
                       128, "--up-after", 60, *BETWEEN_REQUESTS, "--", "/settle.py")
    example_program(language, root)
    return Service(cluster, "/settle", "--root", root, "--env", "JOURNAL=/journal", *BETWEEN_REQUESTS)


def exported_journal(service, language, folder):
    service.cluster.keel("vm", "export", service.name, folder)
    for name in ("journal", "journal-wal"):
        output("/sbin/debugfs", "-R", f"dump /{name} {folder / name}", folder / "disk.img")
    if language == "python":
        rows = sqlite3.connect(folder / "journal").execute("select * from credits order by rowid")
    else:
        rows = map(str.split, (folder / "journal").read_text().splitlines())
    balances = defaultdict(list)
    for account, balance in rows:
        balances[account].append(int(balance))
    return balances


def check_credits(cluster, credits):
    """The bank has made exactly these (reply, amount) pairs, and each reply was the new balance."""
    at_bank = defaultdict(list)
    for entry in cluster.audit():
        assert entry["kind"] != "resent"
        if entry["kind"] == "applied":
            assert entry["swapped"]
            at_bank[base64.b64decode(entry["key"]).decode()].append(int(base64.b64decode(entry["value"])))
    assert at_bank.keys() == credits.keys()
    for account, replies in credits.items():
        balances, amounts = zip(*sorted(replies))
        assert at_bank[account] == list(balances) == list(itertools.accumulate(amounts))
    return at_bank


@pytest.mark.parametrize("language", ["go", "rust", "cpp", "python"])
def test_an_example_agrees_with_the_bank_through_failovers_and_moves(cluster, language, tmp_path):
    service = start_example(cluster, language, tmp_path / "root")
    cluster.bank("behave", lose_reply=0.01)
    credits = defaultdict(list)
    apis = [cluster.api() for _ in range(16)]

    def credit(thread, turn):
        account, amount = f"a{random.randrange(12)}", random.randrange(1, 1000)
        target = f"/v1/vms/{service.name}/inbox/c{thread}/{turn}"
        reply = parsed(apis[thread].call("PUT", target, f"{account} {amount}".encode(), 120).body)
        assert reply.status == 200, reply.body
        credits[account].append((int(reply.body), amount))

    with repeating(credit, len(apis)) as turns:
        for fault in range(FAULTS + 1):
            vm = cluster.wait_until_protected(service.name)
            so_far = len(turns)
            wait_for(lambda: len(turns) > so_far + 100, "replies")
            if fault == FAULTS:
                break
            if fault % 10 == 0:
                cluster.bank("stall", seconds=1.5)  # Longer than the examples wait before they try again.
            if fault % 2:
                cluster.keel("vm", "move", service.name, to=random.choice(
                    [host for host in cluster.hosts if host != vm["primary"]]))
            else:
                cluster.dev("kill", vm["primary"])
                cluster.wait_for_vm(service.name, lambda now: now["generation"] > vm["generation"])
                cluster.dev("restart", vm["primary"])
    for api in apis:
        api.close()

    at_bank = check_credits(cluster, credits)
    in_memory = dict(line.split() for line in service.ask(path="/balances").body.decode().splitlines())
    assert in_memory == {account: str(balances[-1]) for account, balances in at_bank.items()}
    assert exported_journal(service, language, tmp_path / "export") == at_bank

    assert service.ask(b"a0 nothing").status == 400
    service.restart("--up-after", 60)  # It learns the balance from the bank's refusal.
    assert int(service.ask(b"a0 1").body) == at_bank["a0"][-1] + 1
