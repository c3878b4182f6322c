"""A delete ends no program between two swaps of one transfer."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import Cashier, root, swapped  # noqa: F401
from declarations import BETWEEN_REQUESTS, WORKER
from harness import wait_for
from test_languages import SOURCES, output
from test_owed_swaps import acknowledge
from test_restart import REFUSED, keel

MANNERS = pytest.mark.parametrize("manner", ["computes", "sleeps", "waits"])


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


@pytest.fixture(scope="module")
def transferrer(tmp_path_factory):
    path = tmp_path_factory.mktemp("worker") / "transferrer"
    output("cc", "-O2", "-static", "-I", SOURCES / "../../include", "-o", path, SOURCES / "transferrer.c")
    return path


def begin_transfer(c, program, *arguments):
    c.keel("vm", "create", "worker", "--program", program, *WORKER, "--", *arguments)
    assert c.send("worker", "transfer") == "accepted"
    wait_for(lambda: swapped(c), "the debit")


def check_is_kept(c, vm):
    refused = keel(c, "vm", "delete", vm)
    assert refused.returncode == REFUSED and "--accept-loss" in refused.stderr


@MANNERS
def test_a_worker_is_kept_between_its_swaps_even_once_stopped_and_moved(c, transferrer, manner):
    begin_transfer(c, transferrer, 3600, manner)
    check_is_kept(c, "worker")
    c.wait_until_protected("worker")
    c.keel("vm", "stop", "worker")
    c.keel("vm", "move", "worker")
    check_is_kept(c, "worker")
    c.keel("vm", "delete", "worker", "--accept-loss")


def test_so_is_one_that_has_paid_for_no_request_whatever_it_declares(c):
    c.create_vm("worker", "starter", args=["pay=debit"], safe_to_end="between-requests")
    assert c.send("worker", "count") == "1"
    for command in ("stop", "move", "start"):
        c.keel("vm", command, "worker")
        refused = keel(c, "vm", "delete", "worker")
        assert refused.returncode == REFUSED and "outside any request" in refused.stderr
    acknowledge(c, "worker")
    c.keel("vm", "delete", "worker")


@MANNERS
def test_a_worker_that_has_finished_its_transfer_is_deleted_on_an_operators_word(c, transferrer, manner):
    begin_transfer(c, transferrer, 1, manner)
    c.wait_for_vm("worker", lambda vm: vm["swaps_answered"] == 2)
    check_is_kept(c, "worker")
    acknowledge(c, "worker")
    c.keel("vm", "delete", "worker")
    assert swapped(c) == ["debit", "credit"]


def test_a_worker_that_answers_only_after_its_transfer_is_deleted_between_requests(c):
    c.create_vm("worker", "starter", safe_to_end="between-requests")
    c.send("worker", "do pay=debit")
    c.keel("vm", "delete", "worker")
    assert swapped(c) == ["debit"]


def test_a_service_is_kept_while_a_request_pauses_between_its_swaps(c, root):  # noqa: F811
    till = Cashier(c).create(root, *BETWEEN_REQUESTS)
    with ThreadPoolExecutor() as pool:
        pool.submit(keel, c, "vm", "send", till.name, "", "--path", "/dawdle?alice")
        till.await_console("booked alice")
        check_is_kept(c, till.name)
        [request] = c.keel("vm", "requests", till.name)["requests"]
        c.keel("vm", "abandon", till.name, "--client", request["client"])
    check_is_kept(c, till.name)  # Its handler runs on.
    acknowledge(c, till.name)
    c.keel("vm", "delete", till.name)


def test_a_worker_is_kept_while_another_thread_waits_for_requests(c, tmp_path):
    output("cc", "-O2", "-static", "-pthread", "-I", SOURCES / "../../include", "-o", tmp_path / "worker",
           SOURCES / "threaded_transferrer.c")
    begin_transfer(c, tmp_path / "worker")
    check_is_kept(c, "worker")
