"""What a restart takes for a moment at which a service can be ended, and what it lists regardless."""

import pytest

from cashier import Cashier, root, swapped  # noqa: F401
from open_bugs import open_bug
from test_restart import keel
from upgrade.test_rolling import exported_file


@pytest.fixture
def till(steady_cluster, root):  # noqa: F811
    return Cashier(steady_cluster).create(root, "--restart", "on-failure")


def test_a_service_is_not_ended_unnoticed_between_the_swaps_of_a_transfer(till, tmp_path):
    c = till.c
    c.bank("behave", reply_ms=[20, 21])
    till.ask("/transfer")
    till.wait(lambda vm: vm["swaps_issued"] > 4)
    assert till.refusal() == "swaps_owed"
    assert till.refusal("--finish-within", 0.5, "--grace", 0) == "held"
    till.wait(lambda vm: vm["swaps_issued"] == vm["swaps_answered"])
    booked = exported_file(c, till.name, "/ledger", tmp_path / "export").split()
    listed = [swap.get("value") for swap in c.keel("vm", "swaps", till.name)["swaps"]]
    assert set() < set(swapped(c)) - set(booked) <= set(listed)


@pytest.mark.parametrize("end", ["restart", "kill", "crash"])
def test_an_outcome_that_was_read_and_never_booked_is_listed_and_holds_nothing_up(till, end):
    c = till.c
    till.ask("/ponder?alice")
    till.await_console("pondering")
    till.ask("/health")
    if end == "crash":
        till.crash()
    else:
        assert till.restart(*(["--grace", 0] if end == "kill" else [])).returncode == 0
    till.ask("/health")
    c.keel("vm", "move", till.name)
    listed = c.keel("vm", "swaps", till.name)["swaps"]
    assert [(swap["program"], swap["value"], swap["outcome"]) for swap in listed] == [
        ("read", "alice", "made")]
    assert (till.booked(), c.vm(till.name)["owed_swaps"]) == ([], 0)
    assert "keel vm swaps" not in keel(c, "status").stdout
    c.keel("vm", "delete", till.name)


def test_outcomes_that_were_read_long_ago_are_counted(till):
    c = till.c
    till.ask("/transfer")
    c.wait_for_vm(till.name, lambda vm: vm["swaps_issued"] > 1100, timeout=120)
    assert till.refusal("--finish-within", 0, "--grace", 0) == "held"
    listed = c.keel("vm", "swaps", till.name)["swaps"]
    assert sum(swap.get("unlisted", 1) for swap in listed) == c.vm(till.name)["swaps_issued"] > len(listed)


@open_bug("a payment that was read and never booked does not hold the next program, which repeats it")
def test_a_successor_does_not_repeat_a_payment_that_was_read_and_never_booked(till):
    till.ask("/note?alice")
    till.ask("/ponder?alice")
    till.await_console("pondering")
    till.ask("/health")
    till.restart("--env", "QUEUE_FIRST=1", "--up-after", 0)
    assert swapped(till.c) == ["alice"]
