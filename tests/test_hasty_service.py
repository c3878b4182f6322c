"""What a service has sent goes on when it exits, or stops waiting."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from open_bugs import open_bug
from test_languages import SOURCES, output
from test_restart import keel
from test_services import Service
from test_waiting_work import stalled_bank


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    path = tmp_path_factory.mktemp("hasty") / "hasty"
    output("cc", "-O2", "-static", "-o", path, SOURCES / "hasty.c")
    return path


def test_a_clean_exit_ends_a_response(shared_cluster, program):
    assert Service(shared_cluster, program).ask(path="/exit/0").body == b"done"


@pytest.mark.parametrize("path", ["/exit/1", "/silent"])
def test_any_other_exit_abandons_the_request(shared_cluster, program, path):
    assert json.loads(Service(shared_cluster, program).put(path=path).body)["error"] == "abandoned"


def expect_swaps(service, count):
    wait_for(lambda: sum(entry["kind"] == "applied" for entry in service.cluster.audit()) == count, "swaps")
    assert service.swaps_issued() == count


def test_swaps_that_wait_for_room_are_made_once_although_their_callers_leave(shared_cluster, program):
    service = Service(shared_cluster, program)
    with stalled_bank(shared_cluster):
        service.ask(path="/swaps/1500")
    expect_swaps(service, 1500)


@pytest.mark.parametrize("path", ["/large/2000", "/last/1500", "/fatal/1500", "/greedy/1500"])
def test_no_swap_is_dropped_for_want_of_room_or_at_the_end(cluster, program, path):
    service = Service(cluster, program, "--memory", 16)
    with ThreadPoolExecutor() as client, stalled_bank(cluster):
        client.submit(service.put, path=path)
        wait_for(lambda: service.swaps_issued() == 1024, "the outlet to fill")
        time.sleep(1)  # In which it would drop the rest.
    expect_swaps(service, int(path.split("/")[2]))


def test_no_swap_is_dropped_when_a_program_crashes_with_its_memory_full(cluster, program):
    service = Service(cluster, program)
    with ThreadPoolExecutor() as client, stalled_bank(cluster):
        client.submit(service.put, path="/spent/5000")
        wait_for(lambda: keel(cluster, "vm", "logs", service.name).stdout, "the program to end")
    expect_swaps(service, 5000)


def test_the_grace_does_not_cut_off_the_swaps_of_a_program_that_has_ended(cluster, program):
    service = Service(cluster, program)
    service.ask(path="/term/8000")
    cluster.bank("behave", reply_ms=[300, 301])
    service.restart("--grace", 1.5)
    expect_swaps(service, 8000)


def test_a_held_swap_is_not_made_for_a_thread_that_has_stopped_for_good(cluster, program):
    service = Service(cluster, program)
    service.ask(path="/frozen/0")
    service.restart()
    expect_swaps(service, 1)


@pytest.mark.parametrize("kind", [
    "single", pytest.param("java", marks=open_bug("a Java caller that reads once gets only the first byte"))])
def test_a_thread_that_waits_out_the_hold_gets_its_response_in_one_read(shared_cluster, program, kind):
    service = Service(shared_cluster, program)
    service.ask(path=f"/{kind}/0")
    service.restart()
    assert service.swaps_issued() == 3


@pytest.mark.parametrize("kind", ["edge", "input", "nimble", "node", pytest.param("mute", marks=open_bug(
    "node-is-paid-behind-its-ledger, with an exit between the write and any sign of waiting"))])
def test_a_held_swap_is_not_made_for_a_caller_that_waits_without_reading(shared_cluster, program, kind):
    service = Service(shared_cluster, program)
    service.ask(path=f"/{kind}/0")
    service.restart()
    assert service.swaps_issued() == 1


@pytest.mark.parametrize("kind", ["late", pytest.param("polled", marks=open_bug(
    "a retry that only polls, and times out within 5 ms, passes for a parting swap"))])
def test_a_held_swap_is_not_made_for_a_retry_that_times_out_at_once(shared_cluster, program, kind):
    service = Service(shared_cluster, program)
    service.ask(path=f"/{kind}/0")
    service.restart()
    assert service.swaps_issued() == 1


@open_bug("a first try that times out within 5 ms passes for a parting swap")
def test_a_held_swap_is_not_made_for_a_first_try_that_times_out_at_once(shared_cluster, program):
    service = Service(shared_cluster, program)
    service.ask(path="/tardy/0")
    service.restart()
    assert service.swaps_issued() == 1


@open_bug("a parting swap is dropped if its socket is in an epoll for input alone")
@pytest.mark.parametrize("kind", ["parting", "blocked"])
def test_a_parting_swap_is_made_although_its_socket_is_in_an_epoll(shared_cluster, program, kind):
    service = Service(shared_cluster, program)
    service.ask(path=f"/{kind}/0")
    service.restart()
    assert service.swaps_issued() == 2


def test_a_kill_does_not_cut_off_the_swaps_that_wait_for_room(cluster, program):
    service = Service(cluster, program)
    cluster.bank("behave", reply_ms=[300, 301])
    service.ask(path="/swaps/8000")
    service.restart("--finish-within", 0, "--grace", 0, "--up-after", 0)
    expect_swaps(service, 8000)


def kill_beside_a_silent_bank(cluster, program):
    service = Service(cluster, program)
    with stalled_bank(cluster):
        service.ask(path="/swaps/1500")
        service.restart("--finish-within", 0, "--grace", 0, "--up-after", 0)
    return service


def test_a_kill_does_not_wait_for_a_silent_bank(cluster, program):
    service = kill_beside_a_silent_bank(cluster, program)
    assert "wait for room" in keel(cluster, "vm", "logs", service.name).stdout


@open_bug("waiting-swaps-vanish-when-the-program-ends, by `--finish-within` beside a silent bank")
def test_a_kill_beside_a_silent_bank_keeps_the_swaps_that_wait_for_room(cluster, program):
    assert kill_beside_a_silent_bank(cluster, program).swaps_issued() == 1500


@open_bug("k18-random-numbers-get-416")
def test_random_numbers_go_on_working(cluster, program):
    service = Service(cluster, program, "--memory", 8)
    service.ask(path="/random/160000")
    assert service.swaps_issued() == 160000


def test_swaps_go_on_although_the_program_has_used_up_the_memory(cluster, program):
    service = Service(cluster, program)
    assert service.ask(path="/full/6000").body == b"done"
    expect_swaps(service, 6000)
