"""Restarts and rollouts of VMs that were stopped in the middle of their work."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cashier import FINISHING
from declarations import ON_EXIT
from test_apply import refusal, write_vms
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, owed
from test_owed_swaps import refusal as restart_refusal
from test_restart import STARTER, keel, started
from test_waiting_work import stalled_bank
from upgrade.test_rolling import exported_file


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def start_paying(c, vm, path, tmp_path, *options):
    output(GO, "build", "-o", tmp_path / "root/app", SOURCES / "ponderer.go")
    started(c, "create", vm, "--root", tmp_path / "root", "--disk", 32, "--http", 8080, *options,
            program="/app")
    assert c.call("PUT", f"/v1/vms/{vm}/inbox/desk/1?path={path}").status == 200
    c.wait_for_vm(vm, lambda now: now["swaps_issued"] > 0)


def booked(c, vm, tmp_path):
    return len(exported_file(c, vm, "/ledger", tmp_path / "export").split())


def test_a_service_that_was_stopped_before_it_booked_a_payment_is_not_ended(c, tmp_path):
    start_paying(c, "ponders", "/pay", tmp_path)
    c.keel("vm", "stop", "ponders")
    assert restart_refusal(c, "ponders", program="/app") == "undeclared"
    stopped = c.vm("ponders")
    assert stopped["has_paid"] and owed(c, "ponders")["through"] == stopped["swaps_issued"]
    c.keel("vm", "start", "ponders")
    assert restart_refusal(c, "ponders", program="/app") == "undeclared"
    assert restart_refusal(c, "ponders", "--finish-within", 0, program="/app") == "held"
    listed = {swap["number"] for swap in owed(c, "ponders")["swaps"]}
    issued, in_books = c.vm("ponders")["swaps_issued"], booked(c, "ponders", tmp_path)
    assert listed == {*range(1, issued + 1)} and issued - in_books <= 1


def test_a_service_that_computes_before_it_books_a_payment_is_waited_for(c, tmp_path):
    start_paying(c, "computes", "/work?2000", tmp_path, "--env", "FINISHES=1")
    assert restart_refusal(c, "computes", program="/app") == "undeclared"
    c.keel("vm", "set", "computes", *ON_EXIT)
    started(c, "restart", "computes", "--up-after", 0, "--grace", 0.5, program="/app")
    assert booked(c, "computes", tmp_path) == 1


def test_one_that_computes_for_longer_is_not_ended_unnoticed(c, tmp_path):
    start_paying(c, "broods", "/work?60000", tmp_path)
    try:
        assert restart_refusal(c, "broods", program="/app") == "undeclared"
        assert restart_refusal(c, "broods", "--finish-within", 0, program="/app") == "held"
        assert [swap["number"] for swap in owed(c, "broods")["swaps"]] == [1]
        acknowledge(c, "broods")
        c.wait_for_vm("broods", lambda vm: vm["state"] == "running" and vm["program"]["up"])
    finally:
        c.keel("vm", "stop", "broods")


def test_a_service_that_never_sleeps_and_pays_from_a_timer_is_restarted_if_it_reconciles(c, tmp_path):
    start_paying(c, "spins", "/spin", tmp_path)
    try:
        assert restart_refusal(c, "spins", program="/app") == "undeclared"
        started(c, "restart", "spins", "--up-after", 0, "--reconciles", program="/app")
    finally:
        c.keel("vm", "stop", "spins")


@pytest.mark.parametrize("then", ["start", "start-stop"])
def test_a_call_that_timed_out_during_a_stop_is_made_again_before_a_restart(c, tmp_path, then):
    with stalled_bank(c):
        start_paying(c, then, "/retry", tmp_path, *FINISHING)
        c.keel("vm", "stop", then)
    c.wait_for_vm(then, lambda vm: vm["swaps_answered"] == 1)
    time.sleep(0.5)
    for command in then.split("-"):
        c.keel("vm", command, then)
        time.sleep(0.2)  # For the guest to take the outcome.
    started(c, "restart", then, "--up-after", 0, program="/app")
    assert booked(c, then, tmp_path) == 1


def test_a_rollout_fails_at_a_stopped_vm_that_needs_a_swap_to_end(c, tmp_path):
    def declare(version):
        return write_vms(tmp_path, name="closer", program=str(STARTER), disk=1, safe_to_end="on-exit",
                         args=["save-on-term", "swap-on-term"], env={"V": version})

    c.keel("apply", declare("1"), watch=0)
    c.keel("vm", "stop", "closer")
    status, message = refusal(c, "apply", declare("2"), yes=True, watch=0)
    assert status != 0 and "must be started first" in message
    assert (c.vm("closer")["program"]["release"], c.vm("closer")["swaps_issued"]) == (1, 0)
    c.keel("vm", "start", "closer")
    c.keel("apply", declare("2"), yes=True, watch=0)
    assert c.send("closer", "variable V") == "2"
    assert not c.vm("closer")["labels"]


def test_a_release_that_awaits_its_start_does_not_run_when_it_is_taken_back(c, tmp_path):
    start_paying(c, "unstarted", "/work?0", tmp_path, *FINISHING)
    c.wait_for_vm("unstarted", lambda vm: vm["swaps_answered"] == 1)
    started(c, "restart", "unstarted", program="/app")  # So that the stop falls into no payment.
    c.keel("vm", "stop", "unstarted")
    started(c, "restart", "unstarted", "--env", "OPENING_LINE=2", program="/app")
    c.keel("vm", "restart", "unstarted", back=True)
    assert booked(c, "unstarted", tmp_path) == 1


@pytest.mark.parametrize("job, rest", [("pays", ["swap=last"]), ("slow", ["sleep=600000"])])
def test_a_stopped_job_whose_rollout_is_taken_back_runs_once(c, tmp_path, job, rest):
    def declare(version):
        steps = ["handle-term", "swap=bonus", "sleep=600000", *rest, "exit=0"]  # The signal ends the sleep.
        return write_vms(tmp_path, name=job, program=str(STARTER), up_after_s=0.1, grace_s=1, args=steps,
                         env={"V": version}, run=version)

    c.keel("apply", declare("1"), watch=0)
    c.keel("vm", "stop", job)
    assert "--kill" in refusal(c, "apply", declare("2"), yes=True, watch=0)[1]
    assert not c.events(vm=job, kind="restarted")
    assert "keel vm swaps" in refusal(c, "apply", declare("2"), yes=True, watch=0, kill=True)[1]
    acknowledge(c, job)
    assert c.keel("apply", abort=True, yes=True, kill=True)["returned"] == [job]
    keel(c, "vm", "start", job)
    vm = c.wait_for_vm(job, lambda now: now["state"] == "exited")
    assert (vm["swaps_issued"], vm["program"]["env"]["V"], vm["restarting"]) == (1, "1", None)


@pytest.mark.parametrize("kind", ["job", "undeclared"])
@pytest.mark.parametrize("way_back", ["abort", "release"])
def test_a_job_that_is_stopped_in_its_grace_and_taken_back_runs_once(c, tmp_path, kind, way_back):
    vm = f"{kind}-{way_back}"

    def declare(version):
        steps = ["handle-term", "swap=bonus", "sleep=600000", "swap=signalled", "sleep=4000", "swap=last",
                 "exit=0"]
        return write_vms(tmp_path, name=vm, program=str(STARTER), up_after_s=0.1, args=steps,
                         env={"V": version}, run=version, **({"kind": "job"} if kind == "job" else {}))

    c.keel("apply", declare("1"), watch=0)
    with ThreadPoolExecutor() as pool:
        apply = pool.submit(keel, c, "apply", declare("2"), "--yes", "--watch", 0, "--kill")
        c.wait_for_vm(vm, lambda now: now["swaps_issued"] == 2)
        c.keel("vm", "stop", vm)
        assert apply.result().returncode == 1 and "keel vm start" in apply.result().stderr
    if way_back == "abort":
        taken = keel(c, "apply", declare("2"), "--abort", "--yes")
    else:
        taken = keel(c, "vm", "restart", vm, "--release", 1)
    assert taken.returncode != 0 and "keel vm start" in taken.stderr
    keel(c, "vm", "start", vm)
    now = c.wait_for_vm(vm, lambda now: now["state"] == "exited" and not now["restarting"])
    assert (now["swaps_issued"], now["program"]["env"]["V"]) == (3, "1")
