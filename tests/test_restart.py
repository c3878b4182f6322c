"""Starting a program, with create or restart, and hosts that cannot run one."""

import hashlib
import json
import os
import shutil
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlencode

import pytest
from keel_client import Abandoned, Client

from declarations import WORKER
from harness import BUILD, wait_for

REFUSED = 3
STARTER = BUILD / "guests/starter"
SETTLE = BUILD / "guests/settle"


def keel(cluster, *arguments):
    words = [word if isinstance(word, bytes) else str(word) for word in arguments]
    return subprocess.run([BUILD / "bin/keel", "--profile", cluster.profile, *words], capture_output=True,
                          text=True, timeout=120)


def start(cluster, verb, vm, *arguments, program=STARTER):
    return keel(cluster, "vm", verb, vm, "--program", program, *arguments)


def started(*arguments, **options):
    done = start(*arguments, **options)
    assert done.returncode == 0, done.stderr


def hash_of(arguments):
    """As the starter guest computes it."""
    result = 0
    for byte in b"".join(os.fsencode(argument) + b"\0" for argument in arguments):
        result = (result * 257 + byte + 1) % 2**64
    return str(result)


@contextmanager
def repeating(step, threads=1):
    """Each thread calls step(thread, turn) until the block ends, which raises what any call raised."""
    stop = threading.Event()
    turns = []

    def run(thread):
        turn = 0
        while not stop.is_set():
            step(thread, turn := turn + 1)
            turns.append(turn)
    with ThreadPoolExecutor(threads) as pool:
        running = [pool.submit(run, thread) for thread in range(threads)]
        try:
            yield turns
        finally:
            stop.set()
        for each in running:
            each.result()


@pytest.mark.parametrize("name, steps, why", [
    ("early", ["abort-before-main"], "signal 6"),
    ("late", ["write=9", "swap=late", "say=no licence", "sleep=300", "exit=4"], "no licence"),
    ("large", ["fill=100", "write=9", "swap=large", "abort"], "signal 6"),
])
def test_a_program_that_is_never_up_fails_and_the_old_one_goes_on(steady_cluster, name, steps, why):
    c = steady_cluster
    started(c, "create", name, *WORKER, "--memory", 128, "--disk", 48, "--", "write=5", "say=old")
    for tries in range(1, 11 if name == "early" else 3):
        assert c.send(name, "count") == str(2 * tries - 1)
        failed = start(c, "restart", name, "--", *steps)
        assert failed.returncode == REFUSED and why in failed.stderr
        assert c.send(name, "block") == "5"
    vm = c.vm(name)
    assert (vm["swaps_issued"], vm["program"]["args"]) == (0, ["write=5", "say=old"])
    assert keel(c, "vm", "logs", name).stdout == "old\n"

    for tries in range(10 if name == "early" else 1):
        failed = start(c, "create", f"{name}-{tries}", "--memory", 128, "--", *steps)
        assert failed.returncode == REFUSED and why in failed.stderr
        c.keel("vm", "delete", f"{name}-{tries}", accept_loss=name != "early")  # The others have paid.


@pytest.mark.parametrize("name, fill", [("little", 1), ("much", 100)])
def test_what_a_program_does_as_it_starts_takes_effect_once(steady_cluster, name, fill):
    c = steady_cluster
    started(c, "create", name, *WORKER, "--memory", 128, "--disk", 1)
    started(c, "restart", name, "--", f"swap={name}-1", "say=one", f"fill={fill}", "write=7",
            f"swap={name}-2", "say=two")
    assert c.send(name, "block") == "7"
    assert c.wait_for_vm(name, lambda vm: vm["swaps_answered"] == 2)["swaps_issued"] == 2
    assert keel(c, "vm", "logs", name).stdout == "one\ntwo\n"


def test_programs_that_never_wait_are_up_too(steady_cluster):
    c = steady_cluster
    started(c, "create", "busy", *WORKER, "--up-after", 0.3, "--", "spin")
    started(c, "restart", "busy", "--up-after", 0.3, "--", "say=again", "spin")
    assert (c.vm("busy")["state"], keel(c, "vm", "logs", "busy").stdout) == ("running", "again\n")
    started(c, "restart", "busy", "--kind", "job", "--", "pay=job", "exit=0")
    assert c.wait_for_vm("busy", lambda vm: vm["swaps_answered"] == 1)["exit"] == {"code": 0, "signal": 0}
    assert start(c, "restart", "busy", "--", "exit=1").returncode == REFUSED
    started(c, "restart", "busy", "--")
    assert c.send("busy", "count") == "1"


def test_a_restart_under_load_fails_no_request(cluster):
    cluster.bank("behave", reply_ms=[20, 20])
    cluster.create_vm("teller", safe_to_end="between-requests")

    def settle(thread, turn):
        answer = cluster.call("PUT", f"/v1/vms/teller/inbox/c{thread}/{turn}",
                              b"settle %d-%d v" % (thread, turn), patience=30, timeout=0)
        assert answer.status == 200 and answer.body.startswith(b"settled"), answer.body
    with repeating(settle, threads=8) as answered:
        for _ in range(5):
            before = len(answered)
            wait_for(lambda: len(answered) > before + 16, "more replies")
            started(cluster, "restart", "teller", program=SETTLE)
    assert len(cluster.audit()) >= len(answered) == cluster.vm("teller")["swaps_issued"]


def test_a_request_that_cannot_finish_is_abandoned(steady_cluster, tmp_path):
    c = steady_cluster
    started(c, "create", "stuck", *WORKER)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(c.call, "PUT", "/v1/vms/stuck/inbox/me/1", b"hang", patience=30)
        c.wait_for_vm("stuck", lambda vm: vm["open_requests"] == 1)
        started(c, "restart", "stuck", "--finish-within", 0.5)
    c.keel("vm", "move", "stuck")
    for answer in (first.result(), c.call("PUT", "/v1/vms/stuck/inbox/me/1", b"hang")):
        assert (answer.status, json.loads(answer.body)["error"]) == (409, "abandoned")
    assert json.loads(c.call("PUT", "/v1/vms/stuck/inbox/me/1", b"other").body)["error"] == "conflict"
    sent = keel(c, "--json", "vm", "send", "stuck", "hang", "--client", "me", "--number", 1)
    assert (sent.returncode, json.loads(sent.stdout)["error"]) == (5, "abandoned")

    with Client(c.profile) as client, ThreadPoolExecutor() as pool:
        inbox = client.inbox("stuck", "python", journal=tmp_path / "journal")
        first = pool.submit(inbox.send, "hang", key="k")
        c.wait_for_vm("stuck", lambda vm: vm["open_requests"] == 1)
        started(c, "restart", "stuck", "--finish-within", 0.5)
        for attempt in (first.result, lambda: inbox.send("hang", key="k")):
            with pytest.raises(Abandoned):
                attempt()


def test_arguments_are_kept_unless_replaced_and_are_shown(steady_cluster):
    c = steady_cluster
    started(c, "create", "kept", *WORKER, "--", "one", "two words", b"caf\xe9\x1b")
    c.keel("vm", "move", "kept")
    started(c, "restart", "kept")
    answer = c.call("POST", "/v1/vms/kept/restart?program=starter", STARTER.read_bytes(), patience=30)
    assert answer.status == 200
    assert c.send("kept", "arguments") == hash_of(["one", "two words", b"caf\xe9\x1b"])
    digest = hashlib.sha256(STARTER.read_bytes()).hexdigest()
    assert c.vm("kept")["program"] == {"name": "starter", "sha256": digest, "up": True,
                                       "args": ["one", "two words", "caf\ufffd\x1b"],
                                       "argv": "one%00two%20words%00caf%E9%1B%00", "env": {}, "http": None,
                                       "outlets": ["default"], "restart": "never", "restarts": 0,
                                       "release": 1, "previous": None, "kept": True,
                                       "secrets": [], "outgrown": False, "health": None, "root": None,
                                       "kind": "worker", "run": None, "not_run": False, "reconciles": False,
                                       "safe_to_end": None, "job": False, "withdrawn": False}
    shown = keel(c, "vm", "show", "kept").stdout
    assert f"starter, sha256 {digest}" in shown and r"one 'two words' $'caf\xe9\x1b'" in shown
    started(c, "restart", "kept", "--")
    assert c.send("kept", "arguments") == hash_of([])


@pytest.mark.parametrize("name, arguments", [
    ("long", ["x" * 17000]),
    ("longest", [b"\xe9" * (2**16 - 9)]),
    ("many", [""] * (2**16 // 9)),
    ("odd", [b"caf\xe9", "[1,2]", "[]", "{}", "%%", "++", "--", "--json", "a+b&c=%00", "create"]),
    ("braces", ["{}"]),
])
def test_arguments_arrive_as_given(steady_cluster, name, arguments):
    c = steady_cluster
    started(c, "create", name, "--", *arguments)
    assert c.send(name, "arguments") == hash_of(arguments)
    started(c, "restart", name, "--kill", "--", "other")
    for given in (["--", *arguments], []):
        started(c, "restart", name, "--kill", *given)
        assert c.send(name, "arguments") == hash_of(arguments)


def test_the_args_parameter_takes_all_that_the_limit_allows_through_any_host(steady_cluster):
    c = steady_cluster
    arguments = ["\x01" * (2**16 - 9)]
    c.create_vm("query", "starter", args=arguments)
    for host in c.hosts:
        def restart(arguments):
            target = "/v1/vms/query/restart?" + urlencode({"kill": "true", "args": json.dumps(arguments)})
            return c.call("POST", target, STARTER.read_bytes(), via=[host], patience=30).status
        assert (restart(arguments), restart([*arguments, ""])) == (200, 413)
        assert c.send("query", "arguments") == hash_of(arguments)


def test_calls_for_the_primary_follow_a_vm_that_keeps_moving(steady_cluster):
    c = steady_cluster
    started(c, "create", "mover", *WORKER)
    with repeating(lambda *_: c.keel("vm", "move", "mover")) as moves:
        restarts = 0
        while len(moves) < 25:
            started(c, "restart", "mover", "--", f"pay=mover-{(restarts := restarts + 1)}")
            c.keel("vm", "send", "mover", "count", client="brief")
            c.keel("vm", "forget", "mover", "brief")
            c.keel("vm", "logs", "mover")
            c.keel("vm", "swaps", "mover", acknowledge=c.keel("vm", "swaps", "mover")["through"])
    assert c.vm("mover")["swaps_issued"] == restarts


def test_a_restart_outlives_its_primary_and_a_repeat_does_nothing(cluster):
    cluster.create_vm("vm", "starter", hosts=["h1", "h2", "h3"], kind="worker")
    target = "/v1/vms/vm/restart?" + urlencode({"request": "r", "args": '["swap=once", "sleep=1500"]'})

    def restart():
        return cluster.call("POST", target, STARTER.read_bytes(), via=["h4"], patience=60, timeout=0).status
    with ThreadPoolExecutor() as pool:
        first = pool.submit(restart)
        cluster.wait_for_vm("vm", lambda vm: "new program" in vm["reason"])
        cluster.dev("kill", "h1")
        assert first.result() == 200
    assert (cluster.send("vm", "count"), restart(), cluster.send("vm", "count")) == ("1", 200, "2")
    assert cluster.vm("vm")["swaps_issued"] == 1
    cluster.dev("restart", "h1")


def own_runner(cluster, host, folder):
    """Restarts the host with copies of the programs, and returns its runner."""
    for program in ("keeld", "keel-runner"):
        shutil.copy(BUILD / "bin" / program, folder)
    script = Path(cluster.servers[host]["data"]).parent / "run"
    script.write_text(script.read_text().replace("exec keeld", f"exec '{folder}/keeld'"))
    cluster.dev("restart", host)
    return folder / "keel-runner"


def make_unexecutable(runner):
    runner.chmod(0o644)


def overwrite_with(source):
    def overwrite(runner):
        other = runner.with_name("other")
        subprocess.run(["cc", "-xc", "-", "-o", other], input=source, text=True, check=True)
        runner.write_bytes(other.read_bytes())  # The daemon keeps the file itself open.
    return overwrite


@pytest.mark.parametrize("spoil", [make_unexecutable, overwrite_with("int main(void) { return 1; }"),
                                   overwrite_with("int pause(void); int main(void) { for (;;) pause(); }")],
                         ids=["unexecutable", "exits", "hangs"])
@pytest.mark.network_faults
@pytest.mark.no_stand_ins
def test_a_host_that_cannot_run_the_guest_passes_it_on(cluster, tmp_path, spoil):
    spoil(own_runner(cluster, "h2", tmp_path))
    cluster.create_vm("vm", "starter", hosts=["h1", "h2", "h3"])
    assert cluster.send("vm", "count") == "1"

    def look(*_):
        vm = cluster.vm("vm")
        assert vm["primary"] != "h2" or not (vm["protected"] or vm["state"] == "running"), vm
    with repeating(look):
        assert keel(cluster, "vm", "move", "vm", "--to", "h2", "--timeout", 20).returncode == REFUSED
        assert cluster.send("vm", "count") == "2"

    # With the third member unable to claim, the failover is to h2.
    primary = cluster.wait_until_protected("vm")["primary"]
    third, = {"h1", "h3"} - {primary}
    claims = len(cluster.events(host="h2", kind="claimed"))
    cluster.dev("partition", third, from_=["lease-store"])
    cluster.dev("kill", primary)
    wait_for(lambda: len(cluster.events(host="h2", kind="claimed")) > claims, "h2's claim")
    assert cluster.send("vm", "count") == "3"
    assert cluster.vm("vm", via=["h2"])["primary"] == third
    cluster.dev("heal")
    cluster.dev("restart", primary)


def test_a_large_vms_move_does_not_wait_for_a_runner_that_never_starts(cluster, tmp_path):
    """Its heir loads the memory first."""
    hang = overwrite_with("int pause(void); int main(void) { for (;;) pause(); }")
    hang(own_runner(cluster, "h2", tmp_path))
    cluster.create_vm("vm", "starter", memory_mib=128, hosts=["h1", "h2", "h3"])
    assert cluster.send("vm", "count") == "1"
    assert keel(cluster, "vm", "move", "vm", "--to", "h2", "--timeout", 20).returncode == REFUSED
    assert cluster.send("vm", "count") == "2"


def test_the_controller_stops_sending_vms_to_a_host_that_cannot_run_them(cluster, tmp_path):
    make_unexecutable(own_runner(cluster, "h2", tmp_path))
    for n in range(4):
        cluster.create_vm(f"vm{n}", "starter", hosts=["h3", "h1", "h2"])
    cluster.keel("host", "drain", "h3", timeout=30)
    for n in range(4):
        cluster.wait_for_vm(f"vm{n}", lambda vm: (vm["primary"], vm["state"]) == ("h1", "running"))
    assert max(Counter(event["vm"] for event in cluster.events(host="h2", kind="claimed")).values()) == 1
