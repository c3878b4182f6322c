"""No program starts on an owed list that nobody has acknowledged, and no held program runs even to end."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, root, swapped  # noqa: F401
from declarations import ON_EXIT
from test_owed_swaps import acknowledge, owed
from test_restart import REFUSED, keel, start, started
from test_waiting_work import stalled_bank


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture
def create(c, root):  # noqa: F811
    return lambda *options: Cashier(c).create(root, *options)


def check_is_held(till, programs):
    """So many programs have begun, and alice is paid once."""
    assert till.wait(lambda vm: vm["held"] or vm["swaps_issued"] > 1)["held"]
    till.wait(lambda vm: vm["swaps_answered"] == 1)
    assert (swapped(till.c), till.console().count("began")) == (["alice"], programs)


def test_a_policy_waits_for_what_a_crash_left_owed(c, create):
    till = create("--restart", "on-failure")
    with stalled_bank(c):
        till.ask("/queue?alice")
        till.wait(lambda vm: vm["swaps_issued"] == 1)
        till.crash()
    check_is_held(till, programs=1)
    c.keel("vm", "move", till.name)
    assert till.refusal() == "held"
    check_is_held(till, programs=1)
    acknowledge(c, till.name)
    till.wait(lambda vm: vm["state"] == "running" and vm["program"]["up"])


def test_the_old_release_waits_for_what_a_failed_one_left_owed(c, create):
    till = create("--env", "QUEUE_FIRST=1")
    till.ask("/note?alice")
    with ThreadPoolExecutor() as pool, stalled_bank(c):
        # Only its declaration lets the restart end it. At SIGTERM it gives up, and exits with 1.
        restart = pool.submit(till.restart, "--up-after", 0, "--start-within", 5, *ON_EXIT,
                              "--env", "IMPATIENT=1")
        till.wait(lambda vm: vm["owed_swaps"] == 1)
    assert restart.result().returncode == REFUSED
    check_is_held(till, programs=2)


def test_going_back_from_a_release_that_reconciles_waits(c, create):
    till = create()
    with stalled_bank(c):
        till.ask("/ponder?alice")
        till.wait(lambda vm: vm["swaps_issued"] == 1)
        assert till.restart("--reconciles", "--env", "V=2", "--finish-within", 0).returncode == 0
    back = keel(c, "vm", "restart", till.name, "--back")
    assert back.returncode == REFUSED and "keel vm swaps" in back.stderr
    assert (till.console().count("closing"), c.vm(till.name)["held"]) == (1, False)
    till.ask("/health")
    back = keel(c, "vm", "restart", till.name, "--back", "--finish-within", 5)
    assert back.returncode == REFUSED and "keel vm swaps" in back.stderr
    check_is_held(till, programs=2)


def test_a_repeated_restart_and_a_failover_skip_no_hold(c, root, tmp_path):  # noqa: F811
    """While the second restart stores its program, the state has neither. The old program ends soon after."""
    till, later = Cashier(c), tmp_path / "cashier"
    later.write_bytes((root / "cashier").read_bytes() + b"\0")
    started(c, "create", "till", "--memory", 128, "--http", 8080, "--env", "CLOSE_MS=5000", *ON_EXIT,
            program=root / "cashier")
    till.ask("/keep?alice")
    primary = c.wait_until_protected("till")["primary"]
    c.dev("slow-net", *(set(c.hosts) - {primary}), delay_ms=10)
    with ThreadPoolExecutor() as pool, stalled_bank(c):
        first = pool.submit(start, c, "restart", "till", "--up-after", 0, program=root / "cashier")
        till.wait(lambda vm: first.done() or any(pending["awaited"] for pending in vm["pending_outputs"]))
        second = pool.submit(start, c, "restart", "till", "--env", "START_MS=3000", program=later)
        first.result()
        c.dev("kill", primary)
        assert second.result().returncode == REFUSED
    check_is_held(till, programs=1)


def copy_of(till, folder):
    c = till.c
    keel(c, "vm", "import", "copy", folder)
    keel(c, "vm", "accept", "copy", "--replace")
    c.keel("vm", "stop", "copy")
    c.keel("vm", "accept", "copy", "--listed", "--with-taken", "--calls")
    return Cashier(c, "copy")


def test_dropping_a_copys_memory_does_not_run_its_program(c, create, tmp_path):
    till = create("--env", "SAVES_ONLY=1")
    till.ask("/keep?alice")
    c.keel("vm", "export", till.name, tmp_path / "export")
    copy = copy_of(till, tmp_path / "export")
    assert copy.restart("--kill", "--finish-within", 0, "--env", "QUEUE_FIRST=1").returncode == 0
    c.keel("vm", "start", "copy")
    copy.ask("/pay?bob")
    assert swapped(c) == ["bob"] and "closing" not in copy.console()


def test_a_copy_does_not_go_on_with_a_restart_that_had_yet_to_end_its_program(c, create, tmp_path):
    till = create()
    with ThreadPoolExecutor() as pool, stalled_bank(c):
        pool.submit(till.ask, "/pay?alice")
        till.wait(lambda vm: vm["swaps_issued"] == 1)
        pool.submit(till.restart, "--finish-within", 60, "--reconciles", "--env", "V=2")
        till.wait(lambda vm: vm["restarting"] == "finishing" and vm["committed"] == vm["checkpoint"])
        c.keel("vm", "export", till.name, tmp_path / "export")
    copy = copy_of(till, tmp_path / "export")
    assert copy.wait(lambda vm: not vm["restarting"])["program"]["env"] == {}
    assert "closing" not in copy.console()


def test_a_copys_list_has_the_outcomes_that_its_review_found(c, create, tmp_path):
    till = create()
    with stalled_bank(c):
        till.ask("/queue?alice")
        till.wait(lambda vm: vm["swaps_issued"] == 1)
        till.ask("/health")  # Its answer shows that the swap is committed.
        c.keel("vm", "export", till.name, tmp_path / "export")
    till.await_console("booked alice")
    assert copy_of(till, tmp_path / "export").refusal("--kill", "--finish-within", 0) == "held"
    assert [(swap["value"], swap["outcome"]) for swap in owed(c, "copy")["swaps"]] == [("alice", "made")]
