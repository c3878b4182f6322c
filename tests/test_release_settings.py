"""TCP rules and hostnames' settings describe a release, so no program ever serves under another's."""

import socket
import subprocess
import threading
from contextlib import contextmanager, suppress

import pytest

from harness import BUILD, wait_for
from https_receiver import reconfigure
from test_apply import REFUSED, write_vms
from test_gateway import ask as ask_gateway, certify, client_of
from test_languages import GO, SOURCES, output
from test_owed_swaps import ask
from test_restart import keel

LEDGERS = {"one": "old.example:9000", "two": "new.example:9000"}
LEDGER_PORT = 19000
HOSTNAME = "pay.example"
FREES = {"no_effect_statuses": [409]}


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("bookman") / "bookman"
    output(GO, "build", "-o", path, SOURCES / "bookman.go")
    return str(path)


@pytest.fixture
def c(start_cluster):
    old, new = (f"{name}=127.0.0.1:{LEDGER_PORT}" for name in LEDGERS.values())
    return start_cluster(hosts=3, racks=3, lease_members=1, reverse=old, reverse_=new)


@pytest.fixture
def ledger(c):
    """The lines that the programs have booked."""
    lines = []

    def serve(connection):
        with suppress(OSError), connection, connection.makefile() as requests:
            for line in requests:
                lines.append(line.strip())
                connection.sendall(b"\n")

    def accept(server):
        with suppress(OSError):
            while True:
                threading.Thread(target=serve, args=[server.accept()[0]], daemon=True).start()

    with socket.create_server(("127.0.0.1", LEDGER_PORT)) as server:
        threading.Thread(target=accept, args=[server], daemon=True).start()
        yield lines
        server.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def file(program, tmp_path):
    def write(release, env={}, **keys):
        return write_vms(tmp_path, **{"name": "till", "program": program, "http": 8080, "memory": 128,
                                      "health": "/release", "safe_to_end": "on-exit",
                                      "env": {"RELEASE": release} | env} | keys)
    return write


@pytest.fixture
def dialling(file):
    def write(release, env={}, **keys):
        return file(release, {"LEDGER": LEDGERS[release]} | env, connect=[LEDGERS[release]], **keys)
    return write


def apply(c, file, code=0):
    done = keel(c, "apply", file, "--yes", "--watch", 0)
    assert done.returncode == code, done.stderr
    return done.stderr


@contextmanager
def unfinished_rollout(c, file, release):
    """The command is killed as it watches the release."""
    with subprocess.Popen([BUILD / "bin/keel", "--profile", c.profile, "apply", file, "--yes", "--watch",
                           "3600"]) as command:
        try:
            c.wait_for_vm("till", lambda vm: vm["state"] == "running" and not vm["restarting"]
                          and vm["program"]["env"]["RELEASE"] == release)
            yield
        finally:
            command.kill()


def check_rules_are_of(c, release, *vms):
    for vm in vms:
        assert c.vm(vm)["network"]["connect"] == [LEDGERS[release]]
        assert ask(c, vm, "/release") == release
        assert {name: ask(c, vm, f"/dial?{address}") for name, address in LEDGERS.items()} == {
            name: str(name == release).lower() for name in LEDGERS}


def lives(vm, *releases):
    """What the ledger has if each program has kept its connection to its end."""
    return [f"{vm} {release} {what}" for release in releases for what in ("began", "ended")][:-1]


def test_each_program_has_its_own_rules_from_its_start_to_its_end(c, ledger, dialling):
    apply(c, dialling("one", count=2))
    apply(c, dialling("two", count=2))
    check_rules_are_of(c, "two", "till-1", "till-2")
    c.dev("kill", c.wait_until_protected("till-1")["primary"])
    c.wait_for_vm("till-1", lambda vm: vm["state"] == "running")
    for release in "one", "two":
        assert keel(c, "vm", "restart", "till-1", "--back", "--no-wait").returncode == 0
        check_rules_are_of(c, release, "till-1")
    assert sorted(ledger) == sorted(
        lives("till-1", "one", "two", "one", "two") + lives("till-2", "one", "two"))


def test_a_failed_rollout_takes_the_rules_back(c, ledger, dialling):
    """One VM goes back from a program that runs, one from a failed start, and one was never reached."""
    apply(c, dialling("one", count=3))
    apply(c, dialling("two", {"BROKEN": "till-2"}, count=3, up_after_s=0), REFUSED)
    check_rules_are_of(c, "one", "till-1", "till-2", "till-3")
    assert sorted(ledger) == sorted(
        lives("till-1", "one", "two", "one") + lives("till-2", "one", "one") + lives("till-3", "one"))


def test_an_abort_takes_the_rules_back(c, ledger, dialling):
    apply(c, dialling("one"))
    with unfinished_rollout(c, dialling("two"), "two"):
        pass
    c.keel("apply", abort=True, yes=True)
    check_rules_are_of(c, "one", "till")
    assert ledger == lives("till", "one", "two", "one")


def test_going_back_leaves_rules_that_an_operator_has_set_since(c, file):
    apply(c, file("one", listen=["9001:from=client:a"], connect=[LEDGERS["one"]]))
    apply(c, file("two", listen=["9002:from=client:a"], connect=[LEDGERS["two"]]))
    c.keel("vm", "set", "till", listen="none")
    c.keel("vm", "restart", "till", back=True)
    assert c.vm("till")["network"]["listen"] == []
    assert c.vm("till")["network"]["connect"] == [LEDGERS["one"]]


def test_a_listen_rule_comes_with_the_release_that_may_have_one(c, file):
    apply(c, file("one", safe_to_end="between-requests"))
    apply(c, file("two", listen=["9000"]))
    assert c.vm("till")["network"]["listen"] == ["9000"]
    apply(c, file("one", safe_to_end="between-requests"))
    assert c.vm("till")["network"] is None


def test_a_release_that_may_dial_is_rehearsed_until_it_does(c, ledger, dialling):
    apply(c, dialling("one"))
    assert "before it was up" in apply(c, dialling("two", {"BROKEN": "till"}), REFUSED)
    assert ledger == lives("till", "one")
    apply(c, dialling("two"))
    assert ledger == lives("till", "one", "two")


def test_a_new_vm_that_a_release_calls_is_created_first(c, file):
    reconfigure(c, '[outlets.core]\nkind = "vm"\nvm = "core"\n')
    apply(c, file("one"))
    callee = file("one", name="core").read_text()
    both = file("two", outlets=["core"])
    both.write_text(both.read_text() + callee)
    with unfinished_rollout(c, both, "two"):
        assert ask(c, "core", "/release") == "one"
    apply(c, both)


def settings(c):
    return {each["hostname"]: each["settings"] for each in c.keel("vm", "hostnames")["hostnames"]}


def runs_of_a_repeat(c, **how):
    headers = {"Idempotency-Key": f"key-{next(c.numbers)}"}
    answers = [ask_gateway(c, HOSTNAME, "/order", b"", headers, **how) for _ in range(2)]
    assert [answer.status for answer in answers] == [409, 409]
    return len({answer.body for answer in answers})


def stranger_gets(c, hostname=HOSTNAME):
    return ask_gateway(c, hostname, "/release", method="GET").status


@pytest.mark.parametrize("order", [1, -1], ids=["tighter", "looser"])
def test_a_hostname_suits_both_releases_until_the_rollout_has_ended(c, file, tmp_path, order):
    strict = {"client_ca": str(certify(tmp_path, "branches")), "key_lifetime_s": 7200}
    first, second = [FREES | {"key_lifetime_s": 3600}, strict][::order]
    alice = client_of(c, tmp_path, "alice", "branches")

    def check_is(keys):
        expected = (403, 1) if keys is strict else (200, 2)
        assert (stranger_gets(c), runs_of_a_repeat(c, tls=alice)) == expected
        assert settings(c)[HOSTNAME]["key_lifetime_s"] == keys["key_lifetime_s"]

    apply(c, file("one", expose=HOSTNAME, **first))
    check_is(first)
    with unfinished_rollout(c, file("two", expose=HOSTNAME, **second), "two"):
        check_is(strict)
    c.keel("apply", abort=True, yes=True)
    check_is(first)
    with unfinished_rollout(c, file("two", expose=HOSTNAME, **second), "two"):
        pass
    apply(c, file("two", expose=HOSTNAME, **second))
    check_is(second)
    c.keel("vm", "restart", "till", back=True)
    check_is(strict)


def test_going_back_drops_a_status_that_was_declared_of_the_later_release(c, file, program):
    apply(c, file("one", expose=HOSTNAME))
    c.keel("vm", "restart", "till", program=program, env="RELEASE=two")
    c.keel("vm", "expose", "till", HOSTNAME, no_effect=409)
    back = keel(c, "vm", "restart", "till", "--back")
    assert back.returncode == 0 and HOSTNAME in back.stderr
    assert runs_of_a_repeat(c) == 1


def test_a_failed_rollout_restores_its_hostnames(c, file):
    apply(c, file("one", expose=HOSTNAME, **FREES))
    before = settings(c)
    apply(c, file("two", {"BROKEN": "till"}), REFUSED)
    assert settings(c) == before
    assert runs_of_a_repeat(c) == 2


@pytest.mark.parametrize("keeps_one", [True, False], ids=["renamed", "dropped"])
def test_a_hostname_that_the_file_drops_lets_no_stranger_reach_the_new_release(c, file, tmp_path, keeps_one):
    apply(c, file("one", expose=HOSTNAME))
    keys = {"expose": "inner.example", "client_ca": str(certify(tmp_path, "branches"))} if keeps_one else {}
    with unfinished_rollout(c, file("two", **keys), "two"):
        assert stranger_gets(c) == (403 if keeps_one else 404)


def test_a_new_authority_and_a_new_release_take_two_steps(c, file, tmp_path):
    old, new = (str(certify(tmp_path, name)) for name in ("old", "new"))
    apply(c, file("one", expose=HOSTNAME, client_ca=old))
    before = settings(c)
    assert "by one apply" in apply(c, file("two", expose=HOSTNAME, client_ca=new), REFUSED)
    assert (settings(c), ask(c, "till", "/release")) == (before, "one")
    for release in "one", "two":
        apply(c, file(release, expose=HOSTNAME, client_ca=new))


def test_a_stopped_vm_that_may_yet_go_back_keeps_settings_for_both(c, file):
    apply(c, file("one", expose=HOSTNAME))
    c.keel("vm", "stop", "till")
    for _ in range(2):
        assert "stay tightened" in apply(c, file("two", {"BROKEN": "till"}, expose=HOSTNAME, up_after_s=0,
                                                 **FREES), 1)
    keel(c, "vm", "start", "till")
    wait_for(lambda: ask(c, "till", "/release") == "one", "the old release")
    assert runs_of_a_repeat(c) == 1
