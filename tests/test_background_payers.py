"""However idle a service that pays in the background looks, only its declaration lets it be ended."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import FINISHING, Cashier, root, swapped  # noqa: F401
from declarations import BETWEEN_REQUESTS, ON_EXIT
from harness import wait_for
from https_receiver import Gate, Receiver, response
from test_owed_swaps import acknowledge
from test_restart import REFUSED, keel
from test_waiting_work import stalled_bank
from upgrade.test_rolling import exported_file

AT_ONCE = ("--finish-within", 0, "--grace", 0)


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture
def till(c, root):  # noqa: F811
    return Cashier(c).create(root, "--restart", "on-failure")


def listed(till):
    return [(swap["program"], swap["value"]) for swap in till.c.keel("vm", "swaps", till.name)["swaps"]]


def check_is_spared(till):
    assert till.refusal() == "undeclared"
    assert keel(till.c, "vm", "delete", till.name).returncode == REFUSED
    assert "closing" not in till.console()


def test_a_service_is_not_ended_unnoticed_between_the_swaps_of_a_transfer(c, till, tmp_path):
    c.bank("behave", reply_ms=[20, 21])
    till.ask("/transfer")
    till.wait(lambda vm: vm["swaps_issued"] > 4)
    check_is_spared(till)
    with stalled_bank(c):  # Or it could be ended just between two transfers.
        assert till.refusal("--finish-within", 0.5, "--grace", 0) == "held"
    till.wait(lambda vm: vm["swaps_issued"] == vm["swaps_answered"])
    booked = exported_file(c, till.name, "/ledger", tmp_path / "export").split()
    assert set(booked) < set(swapped(c))
    assert listed(till) == [("ended", name) for name in swapped(c)]


def test_one_that_finishes_its_transfer_at_sigterm_is_restarted(c, root, tmp_path):  # noqa: F811
    c.bank("behave", reply_ms=[20, 21])
    till = Cashier(c).create(root, *FINISHING)
    till.ask("/transfer")
    till.wait(lambda vm: vm["swaps_issued"] > 4)
    assert till.restart().returncode == 0
    booked = exported_file(c, till.name, "/ledger", tmp_path / "export").split()
    assert booked == swapped(c) and booked[-1].startswith("credit")
    assert listed(till) == [("read", name) for name in booked]
    assert c.vm(till.name)["owed_swaps"] == 0 and "keel vm swaps" not in keel(c, "status").stdout
    c.keel("vm", "delete", till.name)


@pytest.mark.parametrize("end", ["restart", "kill", "crash"])
def test_an_outcome_that_was_read_and_never_booked_holds_the_next_program(c, till, end):
    """The next one would pay it again."""
    till.ask("/note?alice")
    till.ask("/ponder?alice")
    till.await_console("pondering")
    till.ask("/health")
    check_is_spared(till)
    if end == "crash":
        till.crash()
    else:
        assert till.refusal(*(AT_ONCE if end == "kill" else ("--finish-within", 5))) == "held"
    till.wait(lambda vm: vm["held"] and vm["protected"])
    c.keel("vm", "move", till.name)
    assert (listed(till), c.vm(till.name)["owed_swaps"]) == ([("ended", "alice")], 1)
    assert (swapped(c), till.booked(), till.console().count("began")) == (["alice"], [], 1)
    assert "keel vm swaps" in keel(c, "status").stdout
    assert keel(c, "vm", "delete", till.name).returncode == REFUSED


def test_outcomes_that_were_read_long_ago_are_counted(c, till):
    till.ask("/transfer")
    c.wait_for_vm(till.name, lambda vm: vm["swaps_issued"] > 1100, timeout=120)
    assert till.refusal(*AT_ONCE) == "held"
    entries = c.keel("vm", "swaps", till.name)["swaps"]
    assert sum(swap.get("unlisted", 1) for swap in entries) == c.vm(till.name)["swaps_issued"] > len(entries)
    assert {swap["program"] for swap in entries} == {"ended"}


@pytest.mark.parametrize("debits", [1, 40])
def test_a_request_that_sleeps_between_two_payments_is_not_abandoned(c, root, debits):  # noqa: F811
    till = Cashier(c).create(root, *BETWEEN_REQUESTS)
    with ThreadPoolExecutor() as pool:
        pool.submit(keel, c, "vm", "send", till.name, "", "--path", f"/linger?{debits}")
        till.await_console("pondering")
        till.ask("/health")
        refusals = [till.refusal(), till.refusal(*AT_ONCE)]
    assert refusals == ["swaps_owed", "held"]
    assert listed(till) == [("ended", "debit")] * debits
    assert (swapped(c), till.booked()) == (["debit"] * debits, [])


@pytest.mark.parametrize("word", ["declared", "acknowledged"])
def test_a_service_that_has_booked_in_the_background_needs_an_operators_word(c, root, word):  # noqa: F811
    till = Cashier(c).create(root, "--env", "FINISHES=1")
    till.ask("/log?alice")
    till.await_console("booked alice")
    check_is_spared(till)
    if word == "declared":
        c.keel("vm", "set", till.name, *ON_EXIT)
    else:
        acknowledge(c, till.name)
    assert till.restart().returncode == 0
    assert swapped(c) == till.booked() == ["alice"]


class Reads:
    """A bank that makes each payment at once, and answers reads as it is told until it is opened."""

    def __init__(self, receiver, seconds, answer):
        self.receiver, self.seconds, self.answer, self.gate = receiver, seconds, answer, Gate(response(200))
        receiver.scripts["/v1/credit"] = [self] * 10**5

    def __call__(self, request):
        if request.method != "GET":
            return response()
        return self.gate.answer if self.gate.opened.wait(self.seconds) else self.answer

    def caller(self, folder, *options):
        return Cashier(self.receiver.cluster).create(folder, "--outlet", "plain", "--env", "OUTLET=plain",
                                                     *options)

    def await_them(self):
        """The first, and the renewals of one that is answered."""
        wanted = 3 if self.seconds < SILENT else 1
        wait_for(lambda: sum(seen.method == "GET" for seen in self.arrivals()) >= wanted, "the reads")

    def arrivals(self):
        return self.receiver.arrivals["/v1/credit"]

    def paid(self):
        return [seen.body.decode() for seen in self.arrivals() if seen.method != "GET"]


SILENT = 300
READS = {"silent": (SILENT, response(204, b"")), "long polls": (1, response(204, b"")),
         "short polls": (0.2, response(204, b"")), "quick polls": (0, response(204, b"")),
         "timeouts": (1, response(408, b"")), "errors": (1, response(504, b"")),
         "large error pages": (1, response(504, b"x" * 12000))}


@pytest.fixture(params=READS)
def bank(request, c, tmp_path):
    with Receiver(c, tmp_path) as receiver:
        reads = Reads(receiver.add_outlets(), *READS[request.param])
        yield reads
        reads.gate.open()


def test_reads_between_two_payments_are_no_moment_to_end_a_service(bank, root):  # noqa: F811
    till = bank.caller(root, "--env", "FINISHES=1")
    till.ask("/trail")
    bank.await_them()
    check_is_spared(till)

    till.c.keel("vm", "set", till.name, *ON_EXIT)
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(till.restart, "--up-after", 0, "--grace", 0.5)
        till.await_console("closing")
        time.sleep(2)
        assert not restart.done()
        bank.gate.open()
    assert restart.result().returncode == 0
    assert bank.paid() == till.booked() == ["debit", "credit"]


@pytest.mark.parametrize("bank", ["silent", "long polls"], indirect=True)
def test_one_that_is_ended_there_regardless_holds_the_next(bank, root):  # noqa: F811
    till = bank.caller(root)
    till.ask("/trail")
    bank.await_them()
    assert till.refusal(*AT_ONCE) == "held"
    assert (listed(till), bank.paid()) == ([("ended", "debit")], ["debit"])


@pytest.mark.parametrize("bank", ["silent", "long polls", "short polls", "timeouts"], indirect=True)
def test_reads_beside_payments_for_requests_keep_no_service_from_ending(bank, root):  # noqa: F811
    till = bank.caller(root, "--env", "POLL_MS=600000", *BETWEEN_REQUESTS)
    bank.await_them()
    till.ask("/pay?alice")
    assert till.restart().returncode == 0
    assert bank.paid() == till.booked() == ["alice"]


@pytest.mark.parametrize("bank", ["long polls", "short polls", "timeouts"], indirect=True)
def test_nor_do_polls_after_a_booked_payment_once_it_is_declared(bank, root):  # noqa: F811
    till = bank.caller(root, "--env", "FINISHES=1")
    till.ask("/follow?alice")
    bank.await_them()
    check_is_spared(till)
    till.c.keel("vm", "set", till.name, *ON_EXIT)
    assert till.restart().returncode == 0
    assert bank.paid() == till.booked() == ["alice"]
