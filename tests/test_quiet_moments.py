"""What a restart takes for a moment at which a service can be ended, and what it lists regardless."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, root, swapped  # noqa: F401
from harness import wait_for
from https_receiver import Gate, Receiver, response
from open_bugs import open_bug
from test_restart import REFUSED, keel
from test_waiting_work import stalled_bank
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
    with stalled_bank(c):  # Or it could be ended just between two transfers.
        assert till.refusal("--finish-within", 0.5, "--grace", 0) == "held"
    till.wait(lambda vm: vm["swaps_issued"] == vm["swaps_answered"])
    booked = exported_file(c, till.name, "/ledger", tmp_path / "export").split()
    listed = [swap.get("value") for swap in c.keel("vm", "swaps", till.name)["swaps"]]
    assert set() < set(swapped(c)) - set(booked) <= set(listed)


@pytest.fixture
def receiver(steady_cluster, tmp_path):
    with Receiver(steady_cluster, tmp_path) as started:
        yield started.add_outlets()


def caller_whose_reads(answer, receiver, folder, *options):
    receiver.scripts["/v1/credit"] = [lambda seen: answer(seen) if seen.method == "GET" else response()] * 999
    return Cashier(receiver.cluster).create(folder, "--outlet", "plain", "--env", "OUTLET=plain", *options)


def test_a_read_between_two_payments_is_no_idle_moment(receiver, root):  # noqa: F811
    till = caller_whose_reads(Gate(), receiver, root)
    till.ask("/convert")
    wait_for(lambda: len(receiver.arrivals["/v1/credit"]) == 2, "the read")
    assert till.refusal() == "swaps_owed"
    assert keel(till.c, "vm", "delete", till.name).returncode == REFUSED
    assert till.refusal("--finish-within", 0, "--grace", 0) == "held"


def test_a_long_poll_beside_payments_is_one(receiver, root):  # noqa: F811
    till = caller_whose_reads(lambda _: time.sleep(20) or response(), receiver, root, "--env=POLL_MS=60000")
    till.ask("/pay?alice")
    assert (till.restart().returncode, till.booked()) == (0, ["alice"])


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


@pytest.mark.parametrize("debits", [1, 40])
def test_a_request_that_sleeps_between_two_payments_is_not_abandoned(till, debits):
    with ThreadPoolExecutor() as pool:
        pool.submit(keel, till.c, "vm", "send", till.name, "", "--path", f"/linger?{debits}")
        till.await_console("pondering")
        till.ask("/health")
        refusals = [till.refusal(), till.refusal("--finish-within", 0, "--grace", 0)]
    assert refusals == ["swaps_owed", "held"]
    listed = till.c.keel("vm", "swaps", till.name)["swaps"]
    assert [(swap["program"], swap["value"]) for swap in listed] == [("ended", "debit")] * debits
    assert (swapped(till.c), till.booked()) == (["debit"] * debits, [])


def poll_after_a_payment(path, delay, receiver, folder, status=204):
    till = caller_whose_reads(lambda _: time.sleep(delay) or response(status, b""), receiver, folder)
    till.ask(path)
    wait_for(lambda: len(receiver.arrivals["/v1/credit"]) > 3, "the poll's renewals")
    return till


def test_long_polls_between_two_payments_are_no_idle_moment(receiver, root):  # noqa: F811
    till = poll_after_a_payment("/watch", 1, receiver, root)
    assert till.refusal() == "swaps_owed"
    assert keel(till.c, "vm", "delete", till.name).returncode == REFUSED


def test_nor_are_quick_ones_after_a_write(receiver, root):  # noqa: F811
    assert poll_after_a_payment("/trail", 0, receiver, root).refusal() == "swaps_owed"


@pytest.mark.parametrize("status", [204, 408])
def test_long_polls_after_a_booked_payment_are_one(receiver, root, status):  # noqa: F811
    till = poll_after_a_payment("/follow?alice", 1, receiver, root, status)
    assert (till.restart().returncode, till.booked()) == (0, ["alice"])


def test_a_transfer_that_retries_a_read_after_504_is_not_ended(receiver, root):  # noqa: F811
    assert poll_after_a_payment("/trail", 1, receiver, root, 504).restart().returncode == REFUSED


@open_bug("polls of 0.2 s after a booked payment get a restart refused", race=True)
def test_short_polls_after_a_booked_payment_allow_a_restart(receiver, root):  # noqa: F811
    till = poll_after_a_payment("/follow?alice", 0.2, receiver, root)
    done = till.restart()
    assert (done.returncode, till.booked()) == (0, ["alice"]), done.stderr


def test_a_service_that_writes_and_then_calls_in_the_background_needs_no_flag(till):
    till.ask("/note?bob")
    till.ask("/log?alice")
    till.await_console("booked alice")
    assert till.restart().returncode == 0
