"""Whatever makes a restart end a program, it does so only as that program's declaration allows."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, swapped
from harness import BUILD
from test_apply import write_vms
from test_owed_swaps import acknowledge, ask, owed
from test_restart import REFUSED, keel
from test_safe_to_end import BETWEEN, NOW, ON_EXIT, WAITS, WHOLE, c, root  # noqa: F401
from test_safe_to_end import amid, check_held_for_the_debit, succeeds

LATE = (*NOW, *WAITS, "--start-within", 10, "--timeout", 100)


def test_a_late_program_finishes_its_transfer_before_the_old_release_returns(c, root):  # noqa: F811
    till = Cashier(c).create(root, *ON_EXIT, *WAITS)
    failed = till.restart(*LATE, "--env", "OPENING=finishes")
    assert failed.returncode == REFUSED and "keeps its old program" in failed.stderr
    assert (swapped(c), owed(c, "till")["swaps"], c.vm("till")["state"]) == (WHOLE, [], "running")


def test_a_late_program_that_is_undeclared_is_ended_only_by_an_override(c, root):  # noqa: F811
    till = Cashier(c).create(root)
    failed = till.restart(*LATE, "--env", "OPENING=finishes")
    assert failed.returncode == REFUSED and "left to run" in failed.stderr
    primary = till.wait(lambda vm: vm["protected"])["primary"]
    heir = next(host for host in c.hosts if host != primary)
    c.keel("vm", "move", "till", to=heir, no_wait=True)
    till.wait(lambda vm: vm["primary"] == heir and vm["restart_waits"])
    assert swapped(c) == ["debit"]  # Its credit would show a SIGTERM.
    assert keel(c, "vm", "restart", "till", "--back").returncode == REFUSED
    keel(c, "vm", "restart", "till", "--back", "--finish-within", 0, "--grace", 0)
    check_held_for_the_debit(c, till)


def test_a_late_program_goes_once_it_is_declared(c, root):  # noqa: F811
    till = Cashier(c).create(root)
    assert "left to run" in till.restart(*LATE, "--env", "OPENING=finishes").stderr
    c.keel("vm", "set", "till", *ON_EXIT)
    till.wait(lambda vm: vm["state"] == "running" and vm["program"]["release"] == 1)
    assert swapped(c) == WHOLE


def test_no_grace_and_a_reconciler_do_not_kill_a_program_that_is_safe_only_on_exit(c, root):  # noqa: F811
    till = amid(c, root, "/later?3s", *WAITS, *ON_EXIT)
    succeeds(till.restart(*NOW, "--grace", 0, "--reconciles"))
    assert "killed" not in till.console()
    assert (swapped(c), owed(c, "till")["swaps"]) == (WHOLE, [])


@pytest.mark.parametrize("leave", [("--finish-within", 1), ("--kill",), ("--reconciles",)], ids=str)
def test_an_answer_after_sigterm_does_not_finish_a_transfer(c, root, leave):  # noqa: F811
    till = Cashier(c).create(root, *BETWEEN, *WAITS)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(keel, c, "vm", "send", "till", "", "--path", "/cancelled")
        till.await_console("debited")
        till.restart(*NOW, *leave)
        assert " 500 " in answer.result().stdout
    assert [(swap["program"], swap["value"]) for swap in owed(c, "till")["swaps"]] == [("ended", "debit")]
    assert c.vm("till")["held"] == (leave != ("--reconciles",))


@pytest.mark.parametrize("command", ["repeat", "abort"])
def test_apply_says_why_it_waits_and_can_end_the_wait(c, root, tmp_path, command):  # noqa: F811
    def file(version):
        return write_vms(tmp_path, name="till", root=str(root), program="/cashier", memory=128, disk=64,
                         http=8080, safe_to_end="on-exit", grace_s=1, env={"AT_TERM": "ignore", "V": version})

    c.keel("apply", file("1"), watch=0)
    ask(c, "till", "/now")
    with subprocess.Popen([BUILD / "bin/keel", "--profile", c.profile, "apply", file("2"), "--yes"],
                          stderr=subprocess.PIPE, text=True) as first:
        try:
            assert any("outlasted its grace" in line for line in first.stderr)
        finally:
            first.kill()
    keel(c, "apply", "--abort" if command == "abort" else file("2"), "--yes", "--finish-within", 1)
    acknowledge(c, "till")
    vm = c.wait_for_vm("till", lambda now: now["state"] == "running" and not now["restarting"])
    assert vm["program"]["env"]["V"] == ("1" if command == "abort" else "2")
