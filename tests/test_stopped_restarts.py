"""Restarts and rollouts of VMs that were stopped in the middle of their work."""

import shutil
import time

import pytest

from conftest import running_cluster
from open_bugs import open_bug
from test_apply import refusal, write_vms
from test_languages import GO, SOURCES, output
from test_restart import STARTER, keel, start, started
from test_waiting_work import stalled_bank
from upgrade.test_rolling import exported_file


@pytest.fixture(scope="module")
def c(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("stopped") / "cluster") as cluster:
        yield cluster


def start_paying(c, vm, path, tmp_path):
    output(GO, "build", "-o", tmp_path / "root/app", SOURCES / "ponderer.go")
    started(c, "create", vm, "--root", tmp_path / "root", "--disk", 32, "--http", 8080, program="/app")
    assert c.call("PUT", f"/v1/vms/{vm}/inbox/desk/1?path={path}").status == 200
    c.wait_for_vm(vm, lambda now: now["swaps_issued"] > 0)


def booked(c, vm, tmp_path):
    return len(exported_file(c, vm, "/ledger", tmp_path / "export").split())


def test_a_service_that_was_stopped_before_it_booked_a_payment_books_it(c, tmp_path):
    start_paying(c, "ponders", "/pay", tmp_path)

    def stop_and_restart():
        """Gives the payments at the stop, or 0 if that fell into one."""
        before = c.vm("ponders")["swaps_issued"]
        c.keel("vm", "start", "ponders")
        c.wait_for_vm("ponders", lambda vm: vm["swaps_answered"] > before)
        c.keel("vm", "stop", "ponders")
        paid = c.vm("ponders")["swaps_issued"]
        restart = start(c, "restart", "ponders", program="/app")
        assert restart.returncode == 0 or "it must be started" in restart.stderr
        return paid if restart.returncode == 0 else 0

    paid = next(filter(None, (stop_and_restart() for _ in range(50))))
    assert (c.vm("ponders")["state"], c.vm("ponders")["swaps_issued"]) == ("stopped", paid)
    assert booked(c, "ponders", tmp_path) == paid


@pytest.mark.parametrize("work_ms", [
    2000, pytest.param(60000, marks=open_bug("restarts, with a loop that is busy for over 5 s"))])
def test_a_service_that_computes_before_it_books_a_payment_is_waited_for(c, tmp_path, work_ms):
    vm = f"computes-{work_ms}"
    start_paying(c, vm, f"/work?{work_ms}", tmp_path)
    started(c, "restart", vm, "--up-after", 0, program="/app")
    assert booked(c, vm, tmp_path) == 1


@open_bug("busy-is-refused")
def test_a_service_that_never_sleeps_and_pays_from_a_timer_is_restarted(c, tmp_path):
    start_paying(c, "spins", "/spin", tmp_path)
    restart = start(c, "restart", "spins", "--up-after", 0, program="/app")
    c.keel("vm", "stop", "spins")
    assert restart.returncode == 0, restart.stderr


@pytest.mark.parametrize("then", [
    "start", pytest.param("start-stop", marks=open_bug("first-timeout-with-its-answer, with a second stop"))])
def test_a_call_that_timed_out_during_a_stop_is_made_again_before_a_restart(c, tmp_path, then):
    with stalled_bank(c):
        start_paying(c, then, "/retry", tmp_path)
        c.keel("vm", "stop", then)
    c.wait_for_vm(then, lambda vm: vm["swaps_answered"] == 1)
    time.sleep(0.5)
    for command in then.split("-"):
        c.keel("vm", command, then)
        time.sleep(0.2)  # For the guest to take the outcome.
    started(c, "restart", then, "--up-after", 0, program="/app")
    assert booked(c, then, tmp_path) == 1


@pytest.mark.parametrize("wanted", ["1", "2"])
def test_a_restart_that_waits_for_a_start_leaves_its_rollout_unfinished(c, tmp_path, wanted):
    def declare(version):
        return write_vms(tmp_path, name=f"to{wanted}", count=2, program=str(STARTER), disk=1,
                         args=["save-on-term", "swap-on-term"], env={"V": version})

    vms = [f"to{wanted}-1", f"to{wanted}-2"]
    c.keel("apply", declare("1"), watch=0)
    c.keel("vm", "stop", vms[1])
    for version in ("2", wanted):
        status, message = refusal(c, "apply", declare(version), yes=True, watch=0)
        assert status == 1 and "keel vm start" in message
        assert "keel.rollout" in c.vm(vms[1])["labels"]
    c.keel("vm", "start", vms[1])
    assert [c.send(vm, "variable V") for vm in vms] == [wanted, wanted]
    c.keel("apply", declare(wanted), yes=True, watch=0)
    assert not any(c.vm(vm)["labels"] for vm in vms)


def test_a_release_that_awaits_its_start_does_not_run_when_it_is_taken_back(c, tmp_path):
    start_paying(c, "unstarted", "/work?0", tmp_path)
    c.wait_for_vm("unstarted", lambda vm: vm["swaps_answered"] == 1)
    started(c, "restart", "unstarted", program="/app")  # So that the stop falls into no payment.
    c.keel("vm", "stop", "unstarted")
    started(c, "restart", "unstarted", "--env", "OPENING_LINE=2", program="/app")
    c.keel("vm", "restart", "unstarted", back=True)
    assert booked(c, "unstarted", tmp_path) == 1


@pytest.mark.parametrize("job", ["job", pytest.param("renamed", marks=open_bug("parked-job-twice"))])
def test_a_stopped_job_whose_rollout_is_taken_back_runs_once(c, tmp_path, job):
    def declare(version, program=STARTER):
        steps = ["handle-term", "sleep=600000", "swap=bonus", "exit=0"]  # The signal ends the sleep.
        return write_vms(tmp_path, name=job, program=str(program), up_after_s=0.1, args=steps,
                         env={"V": version})

    c.keel("apply", declare("1"), watch=0)
    c.keel("vm", "stop", job)
    program = shutil.copy(STARTER, tmp_path / "old") if job == "renamed" else STARTER
    for version in ("2", "1"):
        assert refusal(c, "apply", declare(version, program), yes=True, watch=0)[0] == 1
    keel(c, "vm", "start", job)
    vm = c.wait_for_vm(job, lambda now: now["state"] == "exited" and not now["restarting"])
    assert (vm["swaps_issued"], vm["program"]["env"]["V"]) == (1, "1")
