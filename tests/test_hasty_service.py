"""However a service ends, what it has written is made, and what it has not had is on the owed list."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

from declarations import ON_EXIT
from harness import wait_for
from open_bugs import open_bug
from test_languages import SOURCES, output
from test_owed_swaps import keys_at_bank, owed, refusal
from test_restart import keel
from test_services import Service
from test_waiting_work import stalled_bank


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("hasty") / "hasty"
    output("cc", "-O2", "-static", "-o", path, SOURCES / "hasty.c")
    return path


def test_a_clean_exit_ends_a_response(steady_cluster, program):
    assert Service(steady_cluster, program).ask(path="/exit/0").body == b"done"


@pytest.mark.parametrize("path", ["/exit/1", "/silent"])
def test_any_other_exit_abandons_the_request(steady_cluster, program, path):
    assert json.loads(Service(steady_cluster, program).put(path=path).body)["error"] == "abandoned"


def expect_swaps(service, count):
    wait_for(lambda: sum(entry["kind"] == "applied" for entry in service.cluster.audit()) == count, "swaps")
    assert service.swaps_issued() == count


def check_books(service):
    """Every written form has reached the bank, and each swap there is either booked or owed. Counts them."""
    c = service.cluster
    at_bank = sorted(int(key[1:]) for key in keys_at_bank(c, service.name))
    console = keel(c, "vm", "logs", service.name).stdout
    written, booked = ({int(n) for n in re.findall(rf"\b{mark}(\d+) ", console)} for mark in "wb")
    assert at_bank == list(range(len(at_bank)))
    # Only the very last write can have ended the program before it was printed.
    assert set(at_bank[:-1]) <= written <= set(at_bank)
    listing = owed(c, service.name)["swaps"]
    unlisted = sum(swap.get("unlisted", 0) for swap in listing)
    listed = {swap["number"] for swap in listing if "number" in swap}
    if any(swap["program"] == "ended" for swap in listing):
        assert len(listed) + unlisted == len(at_bank) and listed <= set(at_bank)
    else:
        assert len(set(at_bank) - booked - listed) == unlisted and not booked & listed
    return len(at_bank)


def restart(service, *options):
    """Its old program ends. If that is still owed an outcome, the new one must wait."""
    c = service.cluster
    done = keel(c, "vm", "restart", service.name, "--program", service.program, "--up-after", 0, *options)
    assert c.vm(service.name)["held"] == bool(owed(c, service.name)["swaps"]) == (done.returncode != 0), done


@pytest.mark.parametrize("path", ["/swaps/1500", "/large/2000", "/last/1500", "/spent/5000"])
def test_a_write_waits_for_room_and_is_then_made_once(cluster, program, path):
    service = Service(cluster, program, "--memory", 16)
    with ThreadPoolExecutor() as client, stalled_bank(cluster):
        client.submit(service.put, path=path)
        wait_for(lambda: "w1023 " in keel(cluster, "vm", "logs", service.name).stdout, "the outlet to fill")
        assert service.swaps_issued() == 1024
    expect_swaps(service, int(path.split("/")[2]))
    check_books(service)


@pytest.mark.parametrize("end", ["last", "fatal", "spent", "greedy", "read", "draw", "remap", "pipes"])
def test_a_program_that_ends_beside_a_silent_bank_loses_no_swap(steady_cluster, program, end):
    service = Service(steady_cluster, program, "--memory", 16)
    with stalled_bank(steady_cluster):
        service.put(path=f"/{end}/1024")
        steady_cluster.wait_for_vm(service.name, lambda vm: vm["exit"])
    starved = "ran out of memory" in keel(steady_cluster, "vm", "logs", service.name).stdout
    assert starved == (end not in ("last", "fatal", "spent"))
    assert check_books(service) == 1024


@pytest.mark.parametrize("grace", [60, 1.5])
def test_posts_at_sigterm_are_kept_whether_or_not_the_grace_lasts(cluster, program, grace):
    service = Service(cluster, program)
    service.ask(path="/term/8000")
    cluster.bank("behave", reply_ms=[300, 301])
    restart(service, "--grace", grace, "--finish-within", 5)
    killed = "was killed" in keel(cluster, "vm", "logs", service.name).stdout
    made = check_books(service)
    assert (killed, made == 8000) == (grace < 60, grace == 60)


def post_one(cluster, program, kind, *options):
    service = Service(cluster, program, *options)
    service.ask(path=f"/{kind}/0")
    cluster.wait_for_vm(service.name, lambda vm: vm["swaps_answered"] == 1)
    return service


@pytest.mark.parametrize("kind", ["calm", "frozen", "single", "java", "edge", "input", "nimble", "late",
                                  "tardy", "node", "mute", "polled", "parting", "blocked"])
def test_a_swap_that_is_posted_at_sigterm_is_owed(steady_cluster, program, kind):
    service = post_one(steady_cluster, program, kind)
    assert refusal(steady_cluster, service.name, program=program) == "undeclared"
    restart(service, "--finish-within", 5)
    made = 3 if kind in ("single", "java") else 2
    assert check_books(service) == made
    assert [swap["number"] for swap in owed(steady_cluster, service.name)["swaps"]] == list(range(made))


# Those with None wait only for a moment, so the bank's speed decides whether they have the outcome.
@pytest.mark.parametrize("kind, made, held", [
    ("calm", 2, False), ("single", 3, True), ("java", 3, True), ("edge", 2, None), ("input", 2, None),
    ("nimble", 2, None), ("late", 2, None), ("tardy", 2, None), ("node", 2, True), ("mute", 2, True),
    ("polled", 2, True), ("parting", 2, True), ("blocked", 2, True)])
def test_or_booked_by_a_program_that_is_safe_to_end_on_its_exit(steady_cluster, program, kind, made, held):
    """That is true only of the first. The others may exit with 0 before they read, which Keel can see."""
    service = post_one(steady_cluster, program, kind, *ON_EXIT)
    restart(service)
    assert check_books(service) == made and held in (None, steady_cluster.vm(service.name)["held"])


def test_one_that_may_read_it_and_never_book_it_leaves_it_listed(steady_cluster, program):
    """If it did read it, nothing shows that its declaration is false, so the list holds nothing up."""
    service = post_one(steady_cluster, program, "frozen", *ON_EXIT)
    restart(service)
    assert [swap["number"] for swap in steady_cluster.keel("vm", "swaps", service.name)["swaps"]] == [0, 1]


@pytest.mark.parametrize("bank", ["slow", "silent"])
def test_a_kill_loses_no_swap_of_a_program_that_waits_for_room(cluster, program, bank):
    service = Service(cluster, program)
    cluster.bank("behave", reply_ms=[300, 301])
    with ThreadPoolExecutor() as client, stalled_bank(cluster) if bank == "silent" else nullcontext():
        client.submit(service.put, path="/swaps/8000")
        wait_for(lambda: service.swaps_issued() >= 1024, "the outlet to fill")
        restart(service, "--finish-within", 0, "--grace", 0)
    assert check_books(service) >= 1024


def test_random_numbers_go_on_working(cluster, program):
    service = Service(cluster, program, "--memory", 8)
    service.ask(path="/random/160000")
    assert service.swaps_issued() == 160000


@open_bug("new random numbers get 416 after some 39,400 swaps where memory is tight", race=True)
def test_random_numbers_go_on_working_where_memory_is_tight(start_cluster, tmp_path):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    scatterer = tmp_path / "scatterer"
    output("cc", "-O2", "-static", "-pthread", "-o", scatterer, SOURCES / "scatterer.c")
    c.keel("vm", "create", "vm", "--program", scatterer, "--http", 8080, "--memory", 8, "--up-after", 0)

    def said(pattern):
        return re.search(pattern, keel(c, "vm", "logs", "vm").stdout)

    wait_for(lambda: said("made "), "its start")
    assert wait_for(lambda: said("new swap .*|crashed|made 120000"), "the swaps", 100)[0] == "made 120000"
    assert not said("new swap .*")


def test_no_random_number_makes_a_second_swap_after_a_move_or_in_a_copy(cluster, program, tmp_path):
    """The holder has all but the first 16,384, and the latest few thousand."""
    service = Service(cluster, program, "--memory", 8)
    service.ask(path="/random/45000")
    with ThreadPoolExecutor() as pool:
        repeated = pool.submit(service.ask, path="/again/30000")
        cluster.keel("vm", "move", service.name)
        assert repeated.result().body == b"done"
    assert service.swaps_issued() == 45000
    cluster.keel("vm", "export", service.name, tmp_path / "export")
    cluster.keel("vm", "delete", service.name, accept_loss=True)
    service.name = "copy"
    cluster.keel("vm", "import", service.name, tmp_path / "export")
    cluster.keel("vm", "start", service.name)
    assert service.ask(path="/again/30000").body == b"done"


def test_swaps_go_on_although_the_program_has_used_up_the_memory(cluster, program):
    service = Service(cluster, program)
    assert service.ask(path="/full/6000").body == b"done"
    expect_swaps(service, 6000)
