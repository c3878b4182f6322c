"""Programs without a port: a job's run starts at most once, and a worker always runs again."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from test_owed_swaps import refusal
from test_restart import REFUSED, STARTER, keel, start, started

IN_DOUBT = "counts as a job"
KINDS = pytest.mark.parametrize("kind", [["--kind", "job"], []], ids=["declared", "default"])
PAY = ["--", "pay=bonus", "exit=0"]
# The signal ends the sleep.
PAY_AND_SLEEP = ["handle-term", "pay=bonus", "sleep=600000"]


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def payments(c, vm):
    return c.wait_for_vm(vm, lambda now: now["state"] == "exited")["swaps_issued"]


def create(c, vm, *arguments):
    started(c, "create", vm, "--up-after", 0.1, *arguments)
    c.wait_for_vm(vm, lambda now: now["swaps_answered"] > 0)


def acknowledge(c, vm):
    c.keel("vm", "swaps", vm, acknowledge=c.keel("vm", "swaps", vm)["through"])


def replace_by_worker(c, vm):
    """To kill a job that has paid is no clean end, so the worker waits for an operator."""
    assert start(c, "restart", vm, "--kill", "--kind", "worker", "--").returncode == REFUSED
    acknowledge(c, vm)
    assert c.send(vm, "count") == "1"


def test_a_name_starts_once_whatever_its_program(cluster, tmp_path):
    c = cluster
    create(c, "vm", "--run", "monday", *PAY)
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
    failing = ["--run", "second", "--up-after", 0, "--", "pay=again", "sleep=300", "exit=7"]
    start(c, "restart", "fails", *failing)
    assert payments(c, "fails") == 2
    acknowledge(c, "fails")
    again = start(c, "restart", "fails", *failing)
    assert again.returncode == REFUSED and "code 7" in again.stderr
    assert payments(c, "fails") == 2


@KINDS
def test_a_rollout_starts_a_job_only_under_a_new_name(c, kind):
    def roll_out(work, run=""):
        query = f"once=true&argv=pay%3D{work}%00exit%3D0%00" + (run and f"&run={run}")
        answer = c.call("POST", f"/v1/vms/rolled/restart?{query}", STARTER.read_bytes(), patience=30)
        return answer.status, payments(c, "rolled")

    create(c, "rolled", *kind, "--", "pay=a", "exit=0")
    assert [roll_out(work) for work in "ax"] == [(409, 1)] * 2
    assert [roll_out(work, work) for work in "xyxzy"] == [(200, paid) for paid in (2, 3, 3, 4, 4)]
    back = f"once=true&back={c.vm('rolled')['program']['previous']}"
    assert c.call("POST", f"/v1/vms/rolled/restart?{back}", patience=30).status == 200
    assert payments(c, "rolled") == 4
    # An operator who asks for the same program, with no name, wants it run.
    started(c, "restart", "rolled")
    assert payments(c, "rolled") == 5


@KINDS
@pytest.mark.parametrize("vm, steps", [
    ("finishes", ["await-request", *PAY_AND_SLEEP, "exit=0"]), ("dies", ["pay=bonus", "sleep=600000"])])
def test_an_unfinished_job_is_ended_only_when_the_operator_says_so_and_never_runs_again(c, vm, steps, kind):
    create(c, vm, *kind, "--", *steps)
    assert refusal(c, vm, "--grace", 0, program=STARTER) == "job_unfinished"
    assert c.vm(vm)["state"] == "running"
    replace_by_worker(c, vm)
    keel(c, "vm", "restart", vm, "--back")
    assert payments(c, vm) == 1
    assert c.vm(vm)["exit"] == {"code": 0, "signal": 0 if vm == "finishes" else 15}
    assert (c.vm(vm)["held"], c.vm(vm)["in_doubt"]) == (False, not kind)


@KINDS
def test_a_failed_restart_does_not_run_the_job_that_it_has_ended(c, kind):
    create(c, "ended", *kind, "--disk", 1, "--", *PAY_AND_SLEEP, "note=1", "exit=1")
    failed = start(c, "restart", "ended", "--kill", "--reconciles", "--up-after", 5, "--", "abort-on-block=1")
    assert failed.returncode == REFUSED and "keeps its old program" in failed.stderr
    acknowledge(c, "ended")
    assert payments(c, "ended") == 1


@pytest.mark.parametrize("options", [
    ["--kind", "worker"], ["--restart", "on-failure"], ["--safe-to-end", "on-exit"]], ids=" ".join)
def test_only_a_declaration_lets_a_program_without_a_port_start_again(c, options):
    started(c, "create", "plain")
    assert c.send("plain", "count") == "1"  # Nor does a client make a worker of it.
    refused = start(c, "restart", "plain")
    assert refused.returncode == REFUSED and "`keel vm set plain --kind worker`" in refused.stderr
    assert c.send("plain", "count") == "2"

    started(c, "create", "twin", *options, "--disk", 1, "--", "save-on-term")
    started(c, "restart", "twin", "--env", "V=2")
    assert c.send("twin", "count") == "1"
    c.keel("vm", "restart", "twin", back=True)
    assert c.send("twin", "count") == "1"


def test_a_run_without_a_name_can_be_given_one_that_is_unused(c):
    create(c, "named", "--run", "first", *PAY)
    started(c, "restart", "named")
    assert payments(c, "named") == 2
    assert "another run named first" in keel(c, "vm", "set", "named", "--run", "first").stderr
    c.keel("vm", "set", "named", run="second")
    assert keel(c, "vm", "set", "named", "--run", "third").returncode == REFUSED
    for run, paid in ("second", 2), ("third", 3), ("second", 3):
        started(c, "restart", "named", "--run", run)
        assert payments(c, "named") == paid


def test_a_program_that_is_running_can_be_declared_a_job(c):
    create(c, "declared", "--kind", "worker", "--", "pay=bonus")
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
    ["--kind", "worker", "--run", "nameless"], ["--run", "served", "--http", 8080],
    ["--kind", "job", "--run", "_1"]])
def test_declarations_that_make_no_sense_are_refused(c, options):
    assert start(c, "create", "senseless", *options).returncode == 2
    assert "senseless" not in [vm["name"] for vm in c.keel("vm", "list")["vms"]]


@pytest.mark.parametrize("vm, steps", [
    ("periodic", [*PAY_AND_SLEEP, "exit=0"]),
    ("signalfd", ["await-request", "pay=opened", "watch-term=signalfd"]),
    ("sigpending", ["await-request", "pay=opened", "watch-term=sigpending"]),
    ("slow", ["pay=opened", "save-on-term", "slow-term"])])
def test_a_worker_runs_again(c, vm, steps):
    create(c, vm, "--kind", "worker", "--safe-to-end", "on-exit", "--disk", 1, "--", *steps)
    started(c, "restart", vm, "--")
    c.keel("vm", "restart", vm, back=True)
    assert c.wait_for_vm(vm, lambda now: now["swaps_issued"] == 2)["state"] == "running"


def test_a_job_that_has_finished_stays_so_whatever_is_declared_later(c):
    create(c, "done", *PAY)
    assert payments(c, "done") == 1
    started(c, "restart", "done", "--kind", "worker", "--")
    c.keel("vm", "restart", "done", back=True)
    c.keel("vm", "set", "done", kind="worker")
    c.keel("vm", "move", "done")
    assert (payments(c, "done"), c.vm("done")["in_doubt"]) == (1, False)


def goes_back_in_doubt(c, vm):
    back = keel(c, "vm", "restart", vm, "--back")
    return back.returncode == REFUSED and IN_DOUBT in back.stderr and c.vm(vm)["in_doubt"]


@pytest.mark.parametrize("vm, steps", [
    ("deaf", ["ignore-term", "pay=bonus", "sleep=20000", "exit=0"]),
    ("works-on", [*PAY_AND_SLEEP, "sleep=1500", "exit=0"]),
    ("ends-at-once", [*PAY_AND_SLEEP, "exit=0"]),
    ("has-waited", ["await-request", *PAY_AND_SLEEP, "exit=0"]),
    ("polls", ["pay=bonus", "watch-term=signalfd"]),
    ("peeks", ["pay=bonus", "watch-term=sigpending"])])
def test_an_undeclared_program_that_exits_with_0_after_sigterm_does_not_run_again(c, vm, steps):
    create(c, vm, "--", *steps)
    replace_by_worker(c, vm)
    assert goes_back_in_doubt(c, vm) and payments(c, vm) == 1


def test_nor_does_one_that_is_stopped_and_started_late_in_its_grace(c):
    create(c, "resumed", "--", *PAY_AND_SLEEP, "pay=signalled", "sleep=4000", "pay=last", "exit=0")
    with ThreadPoolExecutor() as pool:
        pool.submit(start, c, "restart", "resumed", "--kill", "--kind", "worker", "--")
        c.wait_for_vm("resumed", lambda now: now["swaps_issued"] == 2)
        time.sleep(1.5)
        c.keel("vm", "stop", "resumed")
        c.keel("vm", "start", "resumed", no_wait=True)
    c.wait_for_vm("resumed", lambda now: now["held"])
    acknowledge(c, "resumed")
    assert c.send("resumed", "count") == "1"
    assert goes_back_in_doubt(c, "resumed") and payments(c, "resumed") == 3


@pytest.mark.parametrize("kind", ["job", "worker"])
def test_a_declaration_ends_the_doubt_that_a_failed_restart_leaves(c, kind):
    create(c, kind, "--disk", 1, "--", *PAY_AND_SLEEP, "note=1", "exit=0")
    failed = start(c, "restart", kind, "--kill", "--reconciles", "--up-after", 5, "--", "abort-on-block=1")
    assert failed.returncode == REFUSED and IN_DOUBT in failed.stderr
    assert "keel vm set --kind" in c.vm(kind)["reason"]
    acknowledge(c, kind)
    c.keel("vm", "set", kind, kind=kind)
    state, paid = ("exited", 1) if kind == "job" else ("running", 2)
    vm = c.wait_for_vm(kind, lambda now: (now["state"], now["swaps_issued"]) == (state, paid))
    assert not vm["in_doubt"] and IN_DOUBT not in vm["reason"]


def test_vm_set_says_what_it_did_before_it_failed(c):
    create(c, "vm", "--", "pay=bonus")
    failed = keel(c, "vm", "set", "vm", "--kind", "job", "--prefer-site", "nowhere")
    assert (failed.returncode, c.vm("vm")["program"]["kind"]) == (1, "job")
    assert "has its new declarations" in failed.stderr
