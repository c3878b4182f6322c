"""Ends at which a truly declared program of guests/treasury could lose a payment, or make one twice."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from test_restart import REFUSED, keel
from test_safe_to_end import c, run_named_command, succeeds  # noqa: F401
from treasury import HALF, WHOLE, OrdersBank, Payer, books, build

HOUR = 3_600_000


def debits_owed(payer):
    return [swap["key"].split(".")[0] for swap in payer.owed() if swap.get("value") == "debit"]


def test_a_handler_runs_on_after_its_response_was_too_large(c, tmp_path):  # noqa: F811
    payer = Payer(c, "receipts", tmp_path)
    assert b"too-large" in payer.send("t", 1, "/transfer?kib=2048", f"t {HOUR}").body
    assert (payer.restart().returncode, payer.run("delete").returncode) == (REFUSED, REFUSED)
    assert books(c) == {"t": HALF}


@pytest.mark.parametrize("end", ["by itself", "at SIGTERM"])
def test_an_exit_with_0_does_not_answer_a_request_amid_its_transfer(c, tmp_path, end):  # noqa: F811
    payer = Payer(c, "progress", tmp_path, "--restart", "always")
    payer.begin("t", HOUR)
    if end == "by itself":
        payer.run("send", "", "--path", "/exit")
        c.wait_for_vm(payer.name, lambda vm: vm["program"]["restarts"] == 1)
    else:
        payer.restart("--finish-within", 1)
    assert (books(c), debits_owed(payer), c.vm(payer.name)["held"]) == ({"t": HALF}, ["t"], True)


def test_a_refusals_acknowledgement_does_not_cover_a_transfer_that_is_under_way(c, tmp_path):  # noqa: F811
    payer = Payer(c, "receipts", tmp_path)
    payer.send("old", 1, "/transfer?kib=2048", "old 0")
    wait_for(lambda: books(c)["old"] == WHOLE, "the transfer that has strayed")
    payer.begin("new", HOUR)
    run_named_command(c, payer.restart(), "swaps")
    assert payer.run("delete").returncode == REFUSED
    payer.send("later", 1, "/transfer", "later 0")
    payer.run("send", "", "--path", "/exit")
    assert "new" in debits_owed(payer)


def test_to_tidy_the_list_as_it_suggests_does_not_answer_for_the_running_program(c, tmp_path):  # noqa: F811
    with OrdersBank(c, tmp_path) as bank:
        bank.orders.append("old 0")
        payer = Payer(c, "poller", tmp_path, "--restart", "on-failure")
        wait_for(lambda: books(c, bank) == {"old": WHOLE}, "the first transfer")
        succeeds(payer.restart("--up-after", 0))
        bank.orders.append(f"new {HOUR}")
        wait_for(lambda: "new" in books(c, bank), "the second debit")
        wait_for(lambda: "present" not in payer.run("swaps").stdout, "the program to read its outcome")
        succeeds(keel(c, *re.search("`keel (vm swaps [^`]*)`", payer.run("swaps").stdout)[1].split()))
        payer.run("send", "", "--path", "/exit")
        wait_for(lambda: c.vm(payer.name)["held"] or books(c, bank)["new"] != HALF, "the next program")
        assert books(c, bank)["new"] == HALF


def test_polls_that_are_no_payments_do_not_outdate_an_acknowledgement(c, tmp_path):  # noqa: F811
    with OrdersBank(c, tmp_path) as bank:
        bank.orders.append("t 0")
        payer = Payer(c, "poller", tmp_path)
        wait_for(lambda: books(c, bank) == {"t": WHOLE}, "the transfer")
        polls = bank.arrivals["/v1/search"]

        def await_polls():
            seen = len(polls)
            wait_for(lambda: len(polls) > seen + 1, "more polls")
        await_polls()
        refused = payer.run("delete")
        await_polls()
        run_named_command(c, refused, "swaps")
        succeeds(payer.run("delete"))


def test_a_successor_that_reconciles_from_a_long_list_repeats_no_credit(c, tmp_path):  # noqa: F811
    payer = Payer(c, "mender", tmp_path)

    def pay_many(client):
        payer.send(f"c{client}", 1, "/transfer", "\n".join(f"t{client}-{turn} 0" for turn in range(25)))
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(pay_many, range(20)))
    payer.begin("last", HOUR)
    succeeds(payer.restart("--finish-within", 1))
    wait_for(lambda: not payer.owed(), "the successor to have reconciled")
    assert list(books(c).values()) == [WHOLE] * 501


def test_a_file_for_a_worker_does_not_make_one_of_the_batch_before_it(c, tmp_path):  # noqa: F811
    program = build("payrun", tmp_path / "payrun")[0]

    def apply(*settings):
        lines = ["[[vm]]", 'name = "pay"', f'program = "{program}"', *settings]
        (tmp_path / "vms.toml").write_text("\n".join(lines))
        done = keel(c, "apply", tmp_path / "vms.toml", "--yes", "--watch", 60 if len(settings) > 1 else 0)
        c.wait_for_vm("pay", lambda vm: vm["exit"])
        return done
    succeeds(apply('env = {MODE = "batch"}'))
    failed = apply('env = {MODE = "faulty"}', 'kind = "worker"', 'safe_to_end = "between-requests"')
    assert "going back" in failed.stderr
    assert books(c) == {"january-0": WHOLE}
