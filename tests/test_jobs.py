"""Programs without a port: a job's run starts at most once, and a worker always runs again."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from test_owed_swaps import refusal
from test_restart import REFUSED, STARTER, keel, start, started

IN_DOUBT = "cannot tell whether it had finished"
PAY = ["--", "swap=bonus", "exit=0"]
# The signal ends the sleep.
PAY_AND_SLEEP = ["handle-term", "swap=bonus", "sleep=600000"]


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def payments(c, vm):
    return c.wait_for_vm(vm, lambda now: now["state"] == "exited")["swaps_issued"]


def create(c, vm, *arguments):
    started(c, "create", vm, "--up-after", 0.1, *arguments)
    c.wait_for_vm(vm, lambda now: now["swaps_issued"] > 0)


def test_a_name_starts_once_whatever_its_program(cluster, tmp_path):
    c = cluster
    create(c, "vm", "--kind", "job", "--run", "monday", *PAY)
    for count, day in enumerate(["tuesday", "wednesday", "thursday"], 2):
        started(c, "restart", "vm", "--run", day)
        assert payments(c, "vm") == count
    c.dev("kill", c.wait_for_vm("vm", lambda now: now["protected"])["primary"])
    for day in ("monday", "thursday"):
        renamed = shutil.copy(STARTER, tmp_path / day)
        again = start(c, "restart", "vm", "--run", day, "--env", "V=2", program=renamed)
        assert again.returncode == 0 and "not run again" in again.stdout
        assert (payments(c, "vm"), c.vm("vm")["program"]["run"]) == (4, day)


def test_a_name_that_failed_does_not_start_again(c):
    create(c, "fails", "--kind", "job", "--disk", 1, "--", "note=1", *PAY[1:])
    failing = ["--run", "second", "--up-after", 0, "--", "swap=again", "sleep=300", "exit=7"]
    start(c, "restart", "fails", *failing)
    assert payments(c, "fails") == 2
    again = start(c, "restart", "fails", *failing)
    assert again.returncode == REFUSED and "code 7" in again.stderr
    assert payments(c, "fails") == 2


def test_a_rollout_runs_only_work_that_the_vm_has_never_done(c):
    def roll_out(work, file="job", status=200):
        query = f"once=true&program={file}&argv=swap%3D{work}%00exit%3D0%00"
        answer = c.call("POST", f"/v1/vms/unnamed/restart?{query}", STARTER.read_bytes(), patience=30)
        assert answer.status == status
        return payments(c, "unnamed")

    create(c, "unnamed", "--kind", "job", "--", "swap=a", "exit=0")
    assert [roll_out(work) for work in "axyb"] == [1, 2, 3, 4]
    assert [roll_out(work, status=409) for work in "axy"] == [4, 4, 4]
    assert roll_out("b", file="renamed") == 4
    assert roll_out("c") == 5
    back = f"once=true&back={c.vm('unnamed')['program']['previous']}"
    assert c.call("POST", f"/v1/vms/unnamed/restart?{back}", patience=30).status == 200
    assert [roll_out(work, file="other") for work in "cc"] == [5, 5]
    # An operator who asks for the same program, with no name, wants it run.
    started(c, "restart", "unnamed")
    assert payments(c, "unnamed") == 6


@pytest.mark.parametrize("vm, steps", [
    ("finishes", ["await-request", *PAY_AND_SLEEP, "exit=0"]), ("dies", ["swap=bonus", "sleep=600000"])])
def test_an_unfinished_job_is_ended_only_when_the_operator_says_so_and_never_runs_again(c, vm, steps):
    create(c, vm, "--kind", "job", "--", *steps)
    assert refusal(c, vm, "--grace", 0, program=STARTER) == "job_unfinished"
    assert c.vm(vm)["state"] == "running"
    started(c, "restart", vm, "--kill", "--kind", "worker", "--")
    keel(c, "vm", "restart", vm, "--back")
    assert payments(c, vm) == 1
    assert c.vm(vm)["exit"] == {"code": 0, "signal": 0 if vm == "finishes" else 15}


def test_a_failed_restart_does_not_run_the_job_that_it_has_ended(c):
    create(c, "ended", "--kind", "job", "--disk", 1, "--", *PAY_AND_SLEEP, "note=1", "exit=1")
    failed = start(c, "restart", "ended", "--kill", "--up-after", 5, "--", "abort-on-block=1")
    assert failed.returncode == REFUSED and "keeps its old program" in failed.stderr
    assert payments(c, "ended") == 1


def test_a_program_that_is_running_can_be_declared_a_job(c):
    create(c, "declared", "--", "swap=bonus")
    c.send("declared", "count")
    c.keel("vm", "set", "declared", kind="job", run="first")
    c.keel("vm", "move", "declared")
    assert c.send("declared", "count") == "2"
    assert refusal(c, "declared", program=STARTER) == "job_unfinished"
    c.send("declared", "then exit=0")
    assert payments(c, "declared") == 1
    started(c, "restart", "declared", "--run", "first")
    assert payments(c, "declared") == 1


@pytest.mark.parametrize("options", [
    ["--kind", "batch"], ["--kind", "job", "--http", 8080], ["--kind", "job", "--restart", "on-failure"],
    ["--run", "nameless"], ["--kind", "job", "--run", "_1"]])
def test_declarations_that_make_no_sense_are_refused(c, options):
    assert start(c, "create", "senseless", *options).returncode == 2
    assert "senseless" not in [vm["name"] for vm in c.keel("vm", "list")["vms"]]


@pytest.mark.parametrize("vm, steps", [
    ("periodic", [*PAY_AND_SLEEP, "exit=0"]),
    ("signalfd", ["await-request", "swap=opened", "watch-term=signalfd"]),
    ("sigpending", ["await-request", "swap=opened", "watch-term=sigpending"]),
    ("slow", ["swap=opened", "save-on-term", "slow-term"])])
def test_a_worker_runs_again(c, vm, steps):
    create(c, vm, "--kind", "worker", "--disk", 1, "--", *steps)
    started(c, "restart", vm, "--")
    c.keel("vm", "restart", vm, back=True)
    assert c.wait_for_vm(vm, lambda now: now["swaps_issued"] == 2)["state"] == "running"


def test_an_undeclared_job_that_ignores_sigterm_and_finishes_in_its_grace_does_not_run_again(c):
    create(c, "deaf", "--", "ignore-term", "swap=bonus", "sleep=3000", "exit=0")
    started(c, "restart", "deaf", "--")
    c.keel("vm", "restart", "deaf", back=True)
    assert payments(c, "deaf") == 1


def goes_back_in_doubt(c, vm):
    back = keel(c, "vm", "restart", vm, "--back")
    return back.returncode == REFUSED and IN_DOUBT in back.stderr and c.vm(vm)["in_doubt"]


@pytest.mark.parametrize("vm, steps", [
    ("works-on", [*PAY_AND_SLEEP, "sleep=1500", "exit=0"]),
    ("ends-at-once", [*PAY_AND_SLEEP, "exit=0"]),
    ("has-waited", ["await-request", *PAY_AND_SLEEP, "exit=0"]),
    ("polls", ["swap=bonus", "watch-term=signalfd"]),
    ("peeks", ["swap=bonus", "watch-term=sigpending"])])
def test_an_undeclared_program_that_sees_sigterm_and_exits_with_0_does_not_run_again(c, vm, steps):
    create(c, vm, "--", *steps)
    started(c, "restart", vm, "--")
    assert goes_back_in_doubt(c, vm) and payments(c, vm) == 1


def test_nor_does_one_that_is_stopped_and_started_late_in_its_grace(c):
    create(c, "resumed", "--", *PAY_AND_SLEEP, "swap=signalled", "sleep=4000", "swap=last", "exit=0")
    with ThreadPoolExecutor() as pool:
        pool.submit(start, c, "restart", "resumed", "--")
        c.wait_for_vm("resumed", lambda now: now["swaps_issued"] == 2)
        time.sleep(1.5)
        c.keel("vm", "stop", "resumed")
        c.keel("vm", "start", "resumed")
    assert c.send("resumed", "count") == "1"
    assert goes_back_in_doubt(c, "resumed") and payments(c, "resumed") == 3


@pytest.mark.parametrize("kind", ["job", "worker"])
def test_a_declaration_ends_the_doubt_that_a_failed_restart_leaves(c, kind):
    create(c, kind, "--disk", 1, "--", *PAY_AND_SLEEP, "note=1", "exit=0")
    failed = start(c, "restart", kind, "--up-after", 5, "--", "abort-on-block=1")
    assert failed.returncode == REFUSED and IN_DOUBT in failed.stderr
    assert "keel vm set --kind" in c.vm(kind)["reason"]
    c.keel("vm", "set", kind, kind=kind)
    state, paid = ("exited", 1) if kind == "job" else ("running", 2)
    vm = c.wait_for_vm(kind, lambda now: (now["state"], now["swaps_issued"]) == (state, paid))
    assert not vm["in_doubt"] and IN_DOUBT not in vm["reason"]


def test_vm_set_says_what_it_did_before_it_failed(c):
    create(c, "vm", "--", "swap=bonus")
    failed = keel(c, "vm", "set", "vm", "--kind", "job", "--prefer-site", "nowhere")
    assert (failed.returncode, c.vm("vm")["program"]["kind"]) == (1, "job")
    assert "has its new declarations" in failed.stderr
