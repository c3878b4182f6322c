"""A restart is a stop and a start, and the cluster can always go back to the release before."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from declarations import BETWEEN_REQUESTS, WORKER
from harness import java, wait_for
from test_languages import GO, SOURCES, output
from test_restart import REFUSED, STARTER, keel, repeating, start, started
from test_services import Service, parsed


def count_to(cluster, vm, count):
    assert [cluster.send(vm, "count") for _ in range(count)] == [str(n + 1) for n in range(count)]


def releases(cluster, vm):
    program = cluster.vm(vm)["program"]
    return program["release"], program["previous"]


def padded(folder, size):
    """The same program in another file."""
    (folder / "padded").write_bytes(STARTER.read_bytes() + os.urandom(size))
    return folder / "padded"


@pytest.mark.parametrize("state", ["running", "stopped"])
def test_the_old_program_gets_sigterm_and_what_it_then_writes_is_kept(steady_cluster, state):
    c = steady_cluster
    started(c, "create", state, *WORKER, "--disk", 1, "--", "save-on-term")
    count_to(c, state, 3)
    if state == "stopped":
        c.keel("vm", "stop", state)
    started(c, "restart", state, "--")
    assert c.vm(state)["state"] == state
    c.keel("vm", "start", state)
    assert c.send(state, "block") == "3"
    assert keel(c, "vm", "logs", state).stdout == "" and not c.events(vm=state, kind="guest_exited")


def test_a_program_that_ignores_sigterm_is_killed_and_requests_wait_for_that(steady_cluster):
    c = steady_cluster
    started(c, "create", "deaf", *WORKER, "--", "ignore-term")
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(started, c, "restart", "deaf", "--grace", 18, "--")
        c.wait_for_vm("deaf", lambda vm: vm["restarting"] == "stopping")
        tries = [pool.submit(c.call, "PUT", f"/v1/vms/deaf/inbox/{host}/1", b"count", via=[host], patience=90,
                             timeout=0) for host in c.hosts]
        assert sorted(one.result().body for one in tries) == [b"1", b"2", b"3", b"4"]
        restart.result()
    assert "did not end within 18 s of SIGTERM" in keel(c, "vm", "logs", "deaf").stdout


def test_a_program_that_fails_after_its_rehearsal_gives_way_to_the_old_release(steady_cluster, tmp_path):
    c = steady_cluster
    (tmp_path / "secret").write_text("41")
    started(c, "create", "picky", "--kind", "worker", "--disk", 1, "--secret", f"OLD={tmp_path}/secret", "--",
            "save-on-term")
    before = c.vm("picky")["program"]
    count_to(c, "picky", 2)
    failed = start(c, "restart", "picky", "--unset-env", "OLD", "--secret", f"NEW={tmp_path}/secret", "--",
                   "abort-on-block=2", program=padded(tmp_path, 100))
    assert failed.returncode == REFUSED and "keeps its old program: it was started afresh" in failed.stderr
    assert c.vm("picky")["program"] == before
    assert [c.send("picky", text) for text in ("block", "variable OLD", "variable NEW")] == ["2", "41", "0"]


def test_going_back_needs_nothing_but_the_cluster(cluster, tmp_path):
    c = cluster
    (tmp_path / "secret").write_text("41")
    started(c, "create", "vm", "--hosts", "h1,h2,h3", "--env", "FEE=5", "--secret", f"OLD={tmp_path}/secret",
            "--restart", "on-failure", "--memory", 128, "--", "one", program=padded(tmp_path, 20 << 20))
    assert keel(c, "vm", "restart", "vm", "--back").returncode == REFUSED
    first = c.vm("vm")["program"]
    started(c, "restart", "vm", "--env", "FEE=7", "--unset-env", "OLD", "--restart", "never", *WORKER,
            "--", "two", program=padded(tmp_path, 9 << 20))
    started(c, "restart", "vm", program=tmp_path / "padded")
    assert start(c, "restart", "vm", "--", "abort").returncode == REFUSED
    assert releases(c, "vm") == (2, 1)
    (tmp_path / "padded").unlink()
    c.keel("vm", "grow", "vm", memory=256)
    c.keel("vm", "move", "vm", to="h4")
    c.keel("vm", "export", "vm", tmp_path / "export")
    c.keel("vm", "import", "copy", tmp_path / "export")
    c.keel("vm", "accept", "copy", "1-", beside_original=True)
    c.keel("vm", "start", "copy")

    for vm in ("vm", "copy"):
        c.keel("vm", "restart", vm, "--back")
        assert c.vm(vm)["program"] == first | {"previous": 2}
        assert [c.send(vm, text) for text in ("variable FEE", "variable OLD")] == ["5", "41"]
        c.keel("vm", "restart", vm, release=1)
        assert c.send(vm, "count") == "3"
        c.keel("vm", "restart", vm, release=2)
        assert c.send(vm, "variable FEE") == "7"
    for query, body, status in (("back=9", b"", 409), ("back=1&http=80", b"", 400), ("back=1", b"x", 400)):
        assert c.call("POST", f"/v1/vms/vm/restart?{query}", body).status == status


@pytest.mark.parametrize("phase", ["stopping", "starting"])
def test_a_backup_finishes_a_restart_that_nobody_repeats(cluster, tmp_path, phase):
    c = cluster
    started(c, "create", "vm", *WORKER, "--hosts", "h1,h2,h3", "--disk", 1, "--", "save-on-term", "slow-term")
    count_to(c, "vm", 3)
    target = "/v1/vms/vm/restart?program=new&argv=sleep%3D3000%00"
    with ThreadPoolExecutor() as pool:
        pool.submit(c.call, "POST", target, padded(tmp_path, 100).read_bytes(), via=["h1"], patience=2,
                    timeout=0)
        seen = c.wait_for_vm("vm", lambda vm: vm["restarting"] == phase)["checkpoint"]
        c.wait_for_vm("vm", lambda vm: vm["committed"] >= seen)
        c.dev("kill", "h1")
    assert c.send("vm", "block") == "3"
    assert c.vm("vm")["program"]["name"] == "new"
    c.dev("restart", "h1")


@pytest.mark.network_faults
def test_a_host_repeats_a_restart_whose_connection_to_the_primary_breaks(cluster):
    c = cluster
    started(c, "create", "vm", *WORKER, "--hosts", "h2,h3,h4")

    def restart_through_h1():
        answer = c.call("POST", "/v1/vms/vm/restart", STARTER.read_bytes(), via=["h1"], patience=60,
                        timeout=0)
        assert answer.status == 200, answer.body

    restart_through_h1()
    # H1's idle connections are reset when they next carry a program, as after a power cut of H2.
    h1, h2 = c.servers["h1"]["address"].split(":")[0], c.servers["h2"]["address"]
    idle = output("ss", "-Htn", "src", h1, "dst", h2).splitlines()
    ports = ", ".join(line.split()[3].split(":")[1] for line in idle)
    rule = f"ip saddr {h1} tcp sport {{ {ports} }} ip length > 4000 reject with tcp reset"
    chain = f"chain out {{ type filter hook output priority 0; {rule}; }}"
    output("/usr/sbin/nft", f"table ip stale {{ {chain}; }}")
    restart_through_h1()


def test_a_service_is_up_only_once_it_listens_on_its_port(steady_cluster, tmp_path):
    c = steady_cluster
    output(GO, "build", "-o", tmp_path / "service", SOURCES / "service.go")
    service = Service(c, tmp_path / "service", "--env", "LISTEN=:8080")
    with repeating(lambda *_: service.ask(), threads=2) as answered:
        for options in (("--up-after", 0.1), ("--up-after", 0)):
            failed = start(c, "restart", service.name, "--env", "LISTEN=:8081", "--start-within", 2, *options,
                           program=service.program)
            assert failed.returncode == REFUSED and "did not listen on port 8080 within 2 s" in failed.stderr
    assert answered and c.vm(service.name)["program"]["env"] == {"LISTEN": ":8080"}
    for steps in (["exit=0"], []):
        assert start(c, "restart", service.name, "--start-within", 1, "--", *steps).returncode == REFUSED
    deaf = start(c, "create", "wrong", "--http", 8080, "--env", "LISTEN=:8081", "--up-after", 0.1,
                 "--timeout", 3, program=service.program)
    assert deaf.returncode != 0 and not c.vm("wrong")["program"]["up"]


def test_a_java_ledger_keeps_every_confirmed_payment(cluster, tmp_path):
    root, confirmed = tmp_path / "root", []
    java.make_root(root)
    java.build_app(root, "Payments", (SOURCES / "Payments.java").read_text())
    variables = [f"--env={name}={value}" for name, value in (java.ENVIRONMENT | {"TOKEN": "t"}).items()]
    cluster.keel("vm", "create", "bank", "--root", root, "--program", java.PROGRAM, "--http", 8080,
                 "--memory", 512, "--up-after", 300, "--timeout", 300, *variables, *BETWEEN_REQUESTS,
                 "--", *java.arguments("Payments"))
    shutil.rmtree(root)

    def ask(client, number, path, body=""):
        answer = cluster.call("PUT", f"/v1/vms/bank/inbox/{client}/{number}?path={path}", body.encode(),
                              patience=300, timeout=0)
        assert answer.status == 200 and parsed(answer.body).status == 200, answer.body
        return parsed(answer.body).body.decode()

    def pay(thread, turn):
        ask(f"c{thread}", turn, "/pay", f"p{thread}-{turn} 1")
        confirmed.append(f"p{thread}-{turn}")
    with repeating(pay, threads=4):
        wait_for(lambda: len(confirmed) > 50, "payments", 300)
        cluster.keel("vm", "restart", "bank", "--program", java.PROGRAM, "--up-after", 300, "--timeout", 600)
    entries = [["0"]]
    while page := ask("audit", len(entries), f"/ledger%3F{entries[-1][0]}").split("\n")[:-2]:
        entries += map(str.split, page)
    assert sorted(entry[1] for entry in entries[1:]) == sorted(confirmed)
