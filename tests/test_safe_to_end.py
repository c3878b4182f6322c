"""A program that has paid is ended only where that is declared safe. Each refusal has a twin that passes."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, swapped
from harness import wait_for
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, owed, refusal
from test_restart import REFUSED, STARTER, keel, repeating, start, started

BETWEEN = ("--safe-to-end", "between-requests")
ON_EXIT = ("--safe-to-end", "on-exit")
WAITS = ("--env", "AT_TERM=wait")
NOW = ("--up-after", 0)
WHOLE = ["debit", "credit"]


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("transferrer")
    output(GO, "build", "-o", folder / "cashier", SOURCES / "transferrer.go")
    return folder


@pytest.fixture
def c(start_cluster):
    return start_cluster(hosts=3, racks=3, lease_members=1)


def amid(c, root, path, *options):
    """A VM whose transfer has made its debit."""
    till = Cashier(c).create(root, *options)
    till.ask(path)
    till.await_console("debited")
    return till


def succeeds(done):
    assert done.returncode == 0, done.stderr


def move(c, vm="till"):
    """So that a holder which has seen nothing must judge."""
    c.wait_for_vm(vm, lambda now: now["protected"])
    c.keel("vm", "move", vm, to=next(host for host in c.hosts if host != c.vm(vm)["primary"]))


def run_named_command(c, done, verb):
    """Runs the first `keel vm VERB` that a refusal gives."""
    assert done.returncode == REFUSED, done.stderr
    succeeds(keel(c, *re.search(rf"`keel (vm {verb} [^`]*)`", done.stderr)[1].split()))


def check_held_for_the_debit(c, till):
    till.wait(lambda vm: vm["held"])
    assert [(swap["program"], swap["value"]) for swap in owed(c, "till")["swaps"]] == [("ended", "debit")]
    assert swapped(c) == ["debit"]


def test_an_undeclared_payer_is_named_and_refused_until_the_refusals_command_is_run(c, root):
    till = Cashier(c).create(root)
    facts = ("has_paid", "ever_paid", "undeclared_payer")
    assert [c.vm("till")[name] for name in facts] == [False, False, False]
    succeeds(till.restart())
    till.ask("/now")
    move(c)
    assert [c.vm("till")[name] for name in facts] == [True, True, True]
    assert c.keel("status")["undeclared_payers"] == ["till"]
    assert re.search(r"till.*not declared safe to end", keel(c, "status").stdout)
    assert "nothing says when it is safe to end" in keel(c, "vm", "show", "till").stdout
    assert keel(c, "vm", "delete", "till").returncode == REFUSED
    # A rehearsal of this program would fail, so none has begun.
    assert "nothing says when" in till.restart("--env", "GOMEMLIMIT=malformed").stderr

    run_named_command(c, till.restart(), "set")
    assert c.keel("status")["undeclared_payers"] == []
    succeeds(till.restart())
    assert [c.vm("till")[name] for name in facts] == [False, True, False]
    assert swapped(c) == WHOLE


def test_a_program_that_would_exit_with_0_at_sigterm_gets_none(c, root):
    till = amid(c, root, "/later?1h", "--env", "AT_TERM=quit")
    assert till.refusal() == "undeclared"
    assert (c.vm("till")["state"], swapped(c)) == ("running", ["debit"])


@pytest.mark.parametrize("override", [("--finish-within", 1), ("--kill",)])
def test_an_override_ends_it_but_the_next_is_held(c, root, override):
    till = amid(c, root, "/later?1h", "--env", "AT_TERM=quit")
    assert till.refusal(*override) == "held"
    move(c)
    check_held_for_the_debit(c, till)


def test_one_that_finishes_at_sigterm_is_waited_for_beyond_its_grace_and_through_a_move(c, root):
    till = amid(c, root, "/later?8s", *WAITS, *ON_EXIT)
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(till.restart, *NOW, "--grace", 1)
        till.wait(lambda vm: "`--finish-within` kills it" in vm["reason"])
        move(c)
        succeeds(restart.result())
    assert (swapped(c), owed(c, "till")["swaps"]) == (WHOLE, [])


def test_one_that_never_finishes_is_killed_only_by_an_override(c, root):
    till = amid(c, root, "/later?1h", *WAITS, *ON_EXIT)
    assert till.refusal("--grace", 0) == "swaps_owed"
    assert "`--finish-within` kills it" in till.restart(*NOW, "--grace", 1, "--timeout", 10).stderr
    assert till.refusal("--finish-within", 1, "--grace", 1) == "held"
    check_held_for_the_debit(c, till)


def test_one_that_ignores_sigterm_is_killed_between_requests(c, root):
    till = amid(c, root, "/now", "--env", "AT_TERM=ignore", *BETWEEN)
    succeeds(till.restart("--grace", 1))
    assert "did not end within 1 s of SIGTERM" in till.console()
    assert (swapped(c), owed(c, "till")["swaps"]) == (WHOLE, [])


def test_an_undeclared_exit_with_0_holds_the_policys_next_program(c, root):
    till = amid(c, root, "/later?1h", "--restart", "always")
    till.ask("/recycle")
    check_held_for_the_debit(c, till)


def test_a_declared_exit_with_0_does_not(c, root):
    till = amid(c, root, "/later?1s", "--restart", "always", *WAITS, *ON_EXIT)
    till.ask("/recycle")
    till.wait(lambda vm: vm["state"] == "running" and vm["program"]["restarts"] == 1)
    assert swapped(c) == WHOLE


def test_the_handler_of_an_abandoned_request_runs_on(c, root):
    till = Cashier(c).create(root, *BETWEEN)
    with ThreadPoolExecutor() as pool:
        pool.submit(keel, c, "vm", "send", "till", "", "--path", "/now?15s", "--client", "a")
        till.await_console("debited")
        assert till.refusal("--timeout", 60) == "swaps_owed"
        succeeds(keel(c, "vm", "abandon", "till", "--client", "a"))
    move(c)
    assert till.refusal() == "stray"
    assert keel(c, "vm", "delete", "till").returncode == REFUSED
    till.await_console("credited")
    run_named_command(c, till.restart(), "swaps")
    succeeds(till.restart())
    assert swapped(c) == WHOLE


def test_a_request_that_got_no_response_matters_only_if_it_was_open_at_a_payment(c, root):
    till = amid(c, root, "/now", *BETWEEN)
    assert "no-response" in keel(c, "vm", "send", "till", "", "--path", "/refuse").stdout
    succeeds(till.restart())
    assert "no-response" in keel(c, "vm", "send", "till", "", "--path", "/panic").stdout
    assert till.refusal() == "stray"
    assert swapped(c) == [*WHOLE, "debit"]

    # Later payments must not keep the operator's answer from counting.
    with repeating(lambda *_: till.ask("/now")) as turns:
        refused = till.restart()
        seen = len(turns)
        wait_for(lambda: len(turns) > seen + 1, "more payments")
        run_named_command(c, refused, "swaps")
        succeeds(till.restart())


def test_the_handler_of_a_response_that_is_too_large_runs_on(c, root):
    till = Cashier(c).create(root, *BETWEEN)
    assert "too-large" in keel(c, "vm", "send", "till", "", "--path", "/large").stdout
    assert till.refusal() == "stray"


def test_a_response_that_only_the_exit_ends_is_no_answer(c, root):
    till = Cashier(c).create(root, *BETWEEN, "--restart", "always")
    assert keel(c, "vm", "send", "till", "", "--path", "/progress").returncode != 0
    check_held_for_the_debit(c, till)


def test_an_acknowledgement_does_not_cover_the_rest_of_an_open_request(c, root):
    till = Cashier(c).create(root, *BETWEEN)
    with ThreadPoolExecutor() as pool:
        pool.submit(keel, c, "vm", "send", "till", "", "--path", "/now?1h")
        till.await_console("debited")
        acknowledge(c, "till")
        assert till.refusal() == "swaps_owed"
        assert till.refusal("--finish-within", 0) == "held"
    check_held_for_the_debit(c, till)


def test_to_tidy_the_list_as_it_suggests_does_not_answer_for_the_running_program(c, root):
    till = amid(c, root, "/now", *WAITS, *ON_EXIT)
    succeeds(till.restart())
    till.ask("/later?1h")
    wait_for(lambda: till.console().count("debited") == 2, "the second debit")
    succeeds(keel(c, *re.search("`keel (vm swaps [^`]*)`", keel(c, "vm", "swaps", "till").stdout)[1].split()))
    assert c.keel("vm", "swaps", "till")["swaps"] == []
    assert c.vm("till")["has_paid"]


def test_a_successor_that_reconciles_is_shown_what_was_read(c, root):
    till = amid(c, root, "/later?1h", "--reconciles")
    succeeds(till.restart(*NOW))
    till.await_console("credited")
    assert swapped(c) == WHOLE


def test_to_reconcile_permits_no_delete(c, root):
    till = amid(c, root, "/later?5s", "--reconciles")
    assert json.loads(keel(c, "--json", "vm", "delete", "till").stdout)["reason"] == "output_pending"
    till.await_console("credited")
    run_named_command(c, keel(c, "vm", "delete", "till"), "swaps")
    succeeds(keel(c, "vm", "delete", "till"))
    assert swapped(c) == WHOLE


def test_a_first_payment_after_sigterm_holds_the_next_program(c, root):
    till = Cashier(c).create(root, "--env", "AT_TERM=begin")
    assert till.refusal() == "held"
    check_held_for_the_debit(c, till)


def test_a_declared_one_that_pays_only_after_sigterm_is_followed_at_once(c, root):
    succeeds(Cashier(c).create(root, "--env", "AT_TERM=begin-and-wait", *ON_EXIT).restart(*NOW))
    assert swapped(c) == WHOLE


def test_a_payment_outside_any_request_belies_the_declaration(c, root):
    till = amid(c, root, "/later?1h", *BETWEEN, "--restart", "always")
    move(c)
    assert till.refusal() == "stray"
    till.crash()
    check_held_for_the_debit(c, till)


def test_a_false_declaration_that_nothing_belies_leaves_the_debit_for_an_operator_to_see(c, root):
    till = Cashier(c).create(root, *BETWEEN)
    keel(c, "vm", "send", "till", "", "--path", "/timeout?1h")
    succeeds(till.restart())
    [swap] = c.keel("vm", "swaps", "till")["swaps"]
    assert (swap["program"], swap["value"]) == ("read", "debit")


def test_a_worker_is_not_ended_between_two_swaps(c):
    started(c, "create", "w", "--kind", "worker", *NOW, "--", "swap=debit", "sleep=600000", "swap=credit")
    c.wait_for_vm("w", lambda vm: vm["swaps_answered"] == 1)
    assert refusal(c, "w", program=STARTER) == "undeclared"
    assert refusal(c, "w", "--kill", program=STARTER) == "held"
    assert c.vm("w")["swaps_issued"] == 1
    acknowledge(c, "w")
    c.wait_for_vm("w", lambda vm: vm["swaps_issued"] == 2)


def test_a_worker_that_pays_only_for_requests_is(c):
    settle = STARTER.with_name("settle")
    started(c, "create", "w", *BETWEEN, program=settle)
    for turn in range(1, 3):
        c.send("w", f"settle key-{turn} paid")
        assert c.vm("w")["has_paid"]
        succeeds(start(c, "restart", "w", program=settle))
    succeeds(keel(c, "vm", "delete", "w"))


def test_a_declared_service_is_restarted_under_load_and_deleted(c, root):
    till = Cashier(c).create(root, *BETWEEN)
    with repeating(lambda *_: till.ask("/now?20ms"), 4) as turns:
        for _ in range(10):
            seen = len(turns)
            wait_for(lambda: len(turns) > seen + 4, "some transfers")
            succeeds(till.restart())
    assert sorted(swapped(c)) == sorted(WHOLE * len(turns))
    succeeds(keel(c, "vm", "delete", "till"))


def test_a_crash_between_requests_holds_nothing_and_one_amid_a_request_does(c, root):
    till = amid(c, root, "/now", *BETWEEN, "--restart", "on-failure")
    till.crash()
    with ThreadPoolExecutor() as pool:
        pool.submit(keel, c, "vm", "send", "till", "", "--path", "/now?1h")
        wait_for(lambda: till.console().count("debited") == 2, "the second debit")
        till.crash()
    till.wait(lambda vm: vm["held"])
    assert [swap["value"] for swap in owed(c, "till")["swaps"]] == ["debit"]
