"""How a restart ends the old program and judges the new one, when they are quiet, waiting or stopped."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from conftest import running_cluster
from harness import wait_for
from open_bugs import open_bug
from test_languages import GO, SOURCES, output
from test_restart import REFUSED, SETTLE, STARTER, keel, start, started
from test_restart_releases import releases
from test_services import exported_journal, parsed, start_example
from test_waiting_work import stalled_bank
from upgrade.test_rolling import exported_file

CLOSING = ["--disk", 1, "--", "save-on-term", "swap-on-term"]
IN_DOUBT = "cannot tell whether it had finished"


@pytest.fixture(scope="module")
def c(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("ends") / "cluster", stand_ins=True) as cluster:
        yield cluster


def put(c, vm, number, text):
    return c.call("PUT", f"/v1/vms/{vm}/inbox/desk/{number}", text.encode(), patience=90, timeout=0)


@pytest.mark.parametrize("grace", [30, 0])
def test_what_a_quiet_program_has_written_outlives_it(c, grace):
    vm = f"quiet-{grace}"
    started(c, "create", vm, "--disk", "1")
    # Reading it back would commit it, so only time can show that it has been written.
    c.send(vm, "then note=7")
    time.sleep(2)
    started(c, "restart", vm, "--grace", grace, "--up-after", 0)
    assert c.send(vm, "block") == "7"


def test_what_a_program_writes_in_its_grace_outlives_it(c):
    started(c, "create", "lingers", "--disk", 1, "--", "save-on-term", "stay-on-term")
    c.send("lingers", "count")
    started(c, "restart", "lingers", "--grace", 3, "--")
    assert c.send("lingers", "block") == "1"


def test_a_restart_leaves_a_program_that_waits_for_the_bank(c):
    c.create_vm("teller")
    with ThreadPoolExecutor() as pool:
        with stalled_bank(c):
            paid = pool.submit(put, c, "teller", 1, "settle k v")
            c.wait_for_vm("teller", lambda vm: vm["swaps_issued"] == 1)
            refused = start(c, "restart", "teller", program=SETTLE)
            assert refused.returncode != 0 and "waits for the outcome" in refused.stderr
        assert paid.result().body.startswith(b"settled")


@pytest.fixture
def slow_bank(c):
    c.bank("behave", reply_ms=[50, 150])
    yield
    c.bank("behave", reply_ms=[0, 0])


@pytest.mark.parametrize("manner", [
    "", "graceful", "stubborn", "cancelling", "impatient", "hesitant", "persistent", "lingering", "unheeding",
    pytest.param("unhurried", marks=open_bug("calls-after-sigterm-are-held-and-then-paid, with close=900")),
    pytest.param("sleepy", marks=open_bug("held-swaps-are-paid-behind-the-books, with a long first pause"))])
def test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books(c, slow_bank, manner, tmp_path):
    vm = f"busy{manner}"
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(c, "create", vm, "--root", tmp_path / "root", "--disk", 32, "--http", 8080, program="/payer")
    assert c.call("PUT", f"/v1/vms/{vm}/inbox/desk/1?path=/pay?{manner}").status == 200
    c.wait_for_vm(vm, lambda now: now["swaps_issued"] > (7 if manner == "sleepy" else 20))
    started(c, "restart", vm, "--grace", 2 if manner == "stubborn" else 30, program="/payer")
    assert len(exported_file(c, vm, "/ledger", tmp_path / "export").split()) == c.vm(vm)["swaps_issued"]
    assert ("was killed" in keel(c, "vm", "logs", vm).stdout) == (manner == "stubborn")


@pytest.mark.parametrize("manner", [
    "forgetful", pytest.param("lapsed", marks=open_bug("one-retry-blocks-later-restarts"))])
def test_a_service_that_never_comes_back_for_its_outcomes_is_restarted(c, slow_bank, manner, tmp_path):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(c, "create", manner, "--root", tmp_path / "root", "--disk", 32, "--http", 8080, program="/payer")
    assert c.call("PUT", f"/v1/vms/{manner}/inbox/desk/1?path=/pay?{manner}").status == 200
    try:
        c.wait_for_vm(manner, lambda now: now["swaps_issued"] > 20)
        started(c, "restart", manner, program="/payer")
    finally:
        c.keel("vm", "stop", manner)


def test_a_restart_loses_no_retried_payment_beside_calls_that_are_given_up(c, slow_bank, tmp_path):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(c, "create", "mixed", "--root", tmp_path / "root", "--disk", 32, "--http", 8080, program="/payer")
    c.bank("behave", reply_ms=[700, 701])
    assert c.call("PUT", "/v1/vms/mixed/inbox/desk/1?path=/pay?mixed", patience=30).status == 200
    assert start(c, "restart", "mixed", program="/payer").returncode in (0, REFUSED)
    c.keel("vm", "stop", "mixed")
    assert len(exported_file(c, "mixed", "/ledger", tmp_path / "export").split()) == 2


@pytest.mark.parametrize("vm, retried", [
    ("reformed", 2), pytest.param("relapsed", 3, marks=open_bug("gaveup, amid a run of given-up calls"))])
def test_a_first_retry_is_awaited_although_an_earlier_call_was_given_up(c, slow_bank, tmp_path, vm, retried):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(c, "create", vm, "--root", tmp_path / "root", "--disk", 32, "--http", 8080, program="/payer")
    c.bank("behave", reply_ms=[700, 701])
    assert c.call("PUT", f"/v1/vms/{vm}/inbox/desk/1?path=/pay?{vm}", patience=30).status == 200
    started(c, "restart", vm, "--up-after", 0, program="/payer")
    assert retried in map(int, exported_file(c, vm, "/ledger", tmp_path / "export").split())


def expect_to_need_start(c, vm):
    def refusal():
        # The command repeats a refused call, and its timeout may cut the last one off.
        refused = start(c, "restart", vm, "--timeout", 3, program="/payer")
        assert refused.returncode != 0
        return "no host answers" not in refused.stderr and refused.stderr

    assert "it must be started" in wait_for(refusal, "a host's answer", timeout=90)


def test_a_service_that_was_stopped_with_a_caller_away_must_be_started_first(c, slow_bank, tmp_path):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(c, "create", "gave-up", "--root", tmp_path / "root", "--disk", 32, "--http", 8080,
            program="/payer")
    assert c.call("PUT", "/v1/vms/gave-up/inbox/desk/1?path=/pay?once").status == 200
    c.wait_for_vm("gave-up", lambda now: now["swaps_answered"] == 1)
    time.sleep(1)  # For the guest to take the outcome.
    c.keel("vm", "stop", "gave-up")
    for _ in range(2):
        expect_to_need_start(c, "gave-up")
        c.keel("vm", "move", "gave-up")
    c.keel("vm", "start", "gave-up")
    started(c, "restart", "gave-up", program="/payer")


def test_a_caller_that_is_away_is_known_if_its_vm_is_stopped_during_a_failover(cluster, tmp_path):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(cluster, "create", "away", "--root", tmp_path / "root", "--disk", 32, "--http", 8080,
            program="/payer")
    primary = cluster.wait_until_protected("away")["primary"]
    cluster.bank("behave", reply_ms=[700, 701])
    assert cluster.call("PUT", "/v1/vms/away/inbox/desk/1?path=/pay?away", patience=30).status == 200
    cluster.dev("kill", primary)
    cluster.keel("vm", "stop", "away")
    expect_to_need_start(cluster, "away")


@pytest.mark.parametrize("end", ["grace=0", "grace=1", "outgrow"])
def test_a_killed_program_leaves_no_robust_mutex_locked(c, end, tmp_path):
    vm = "locks-" + end.replace("=", "-")
    shutil.copy(STARTER, tmp_path / "app")
    started(c, "create", vm, "--root", tmp_path, "--disk", 32, "--", "lock", "ignore-term", program="/app")
    if end == "outgrow":
        put(c, vm, 1, "do outgrow")
    started(c, "restart", vm, "--up-after", 0, *([] if end == "outgrow" else [f"--{end}"]), program="/app")
    assert c.send(vm, "count") == "1"


def test_a_program_with_the_devices_that_always_has_a_swap_open_is_restarted(c, slow_bank):
    started(c, "create", "swapper")
    c.send("swapper", "then keep-swapping")
    c.wait_for_vm("swapper", lambda now: now["swaps_issued"] > 20)
    started(c, "restart", "swapper")


def test_the_grace_does_not_run_out_while_the_bank_is_silent(c):
    started(c, "create", "closer", *CLOSING)
    c.send("closer", "count")
    with ThreadPoolExecutor() as pool:
        with stalled_bank(c):
            restart = pool.submit(started, c, "restart", "closer", "--grace", 2, "--")
            c.wait_for_vm("closer", lambda vm: vm["swaps_issued"] == 1)
            time.sleep(3)
        restart.result()
    assert c.send("closer", "block") == "1"


def test_a_slow_bank_does_not_prolong_the_grace_for_ever(cluster, tmp_path):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(cluster, "create", "hangs", "--root", tmp_path / "root", "--disk", 32, "--http", 8080,
            program="/payer")
    cluster.bank("behave", reply_ms=[900, 901])
    assert cluster.call("PUT", "/v1/vms/hangs/inbox/desk/1?path=/pay?stubborn").status == 200
    cluster.wait_for_vm("hangs", lambda now: now["swaps_issued"] > 0)
    started(cluster, "restart", "hangs", "--grace", 3, "--timeout", 40, program="/payer")
    books = exported_file(cluster, "hangs", "/ledger", tmp_path / "export")
    assert len(books.split()) == cluster.vm("hangs")["swaps_issued"]


@pytest.mark.parametrize("language", ["go", "rust", "cpp", "python"])
def test_an_example_records_a_credit_that_was_made_after_it_ended(c, language, tmp_path):
    service = start_example(c, language, tmp_path / "root")
    assert service.ask(f"{language} 5".encode()).body == b"5\n"
    with ThreadPoolExecutor() as pool, stalled_bank(c):
        cut = pool.submit(put, c, service.name, 1, f"{language} 7")
        c.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 2)
        started(c, "restart", service.name, "--finish-within", 0, "--grace", 0, "--up-after", 0,
                program=service.program)
        assert cut.result().status == 409
    assert parsed(put(c, service.name, 2, f"{language} 1").body).body == b"13\n"
    assert exported_journal(service, language, tmp_path / "export") == {language: [5, 12, 13]}


def park(c, vm, *options):
    """Leaves a stopped VM whose restart waits for its start."""
    started(c, "create", vm, *options, *CLOSING)
    c.send(vm, "count")
    c.keel("vm", "stop", vm)
    assert "goes on at" in start(c, "restart", vm, "--env", "V=2", "--").stderr


def test_a_failed_restart_does_not_cancel_one_that_waits(c):
    park(c, "waits")
    assert "keeps its old program" in start(c, "restart", "waits", "--", "abort").stderr
    c.keel("vm", "start", "waits")
    assert [c.send("waits", text) for text in ("variable V", "block")] == ["2", "1"]


def test_a_restart_that_waits_does_not_hold_up_a_move(c):
    park(c, "parked")
    primary = c.vm("parked")["primary"]
    c.keel("vm", "move", "parked")
    c.keel("vm", "start", "parked")
    assert c.vm("parked")["primary"] != primary
    assert [c.send("parked", text) for text in ("variable V", "block")] == ["2", "1"]


def test_a_stopped_vm_goes_back_if_its_new_program_fails_once_started(c):
    started(c, "create", "late", "--disk", 1, "--env", "V=1", "--", "save-on-term")
    c.send("late", "count")
    c.keel("vm", "stop", "late")
    started(c, "restart", "late", "--env", "V=2", "--", "abort-on-block=1")
    c.keel("vm", "move", "late")
    failed = keel(c, "vm", "start", "late")
    assert failed.returncode == REFUSED and "signal 6" in failed.stderr
    assert c.send("late", "variable V") == "1"
    c.keel("vm", "stop", "late")
    c.keel("vm", "start", "late")


def test_the_monotonic_clock_goes_on_through_restarts(c):
    started(c, "create", "clock", "--restart", "on-failure", "--disk", 1, "--", "save-on-term")
    time.sleep(2)
    readings = [int(c.send("clock", "clock"))]
    c.send("clock", "then abort")
    c.wait_for_vm("clock", lambda vm: vm["program"]["restarts"] == 1)
    readings.append(int(c.send("clock", "clock")))
    # It passes its rehearsal, and fails on the disk that the old program leaves.
    assert "started afresh" in start(c, "restart", "clock", "--", "abort-on-block=1").stderr
    readings.append(int(c.send("clock", "clock")))
    # Another host starts it, with no memory of the old program.
    c.keel("vm", "stop", "clock")
    started(c, "restart", "clock", "--", f"abort-before={readings[0]}")
    c.keel("vm", "move", "clock")
    c.keel("vm", "start", "clock")
    readings.append(int(c.send("clock", "clock")))
    assert readings == sorted(readings)


def test_time_for_which_its_hosts_hold_a_program_back_does_not_make_it_up(start_cluster):
    cluster = start_cluster(stand_ins=True)
    for host in cluster.hosts:
        cluster.dev("slow-disk", host, mib_per_s=8)
    failed = start(cluster, "create", "held", "--up-after", 2, "--timeout", 100, "--", "fill=48", "abort")
    assert failed.returncode == REFUSED and "signal 6" in failed.stderr


def test_a_rehearsal_that_the_old_programs_writes_outrun_does_not_pass(start_cluster):
    cluster = start_cluster(stand_ins=True)
    started(cluster, "create", "writer", "--disk", 272)
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(start, cluster, "restart", "writer", "--http", 8080, "--start-within", 8,
                              "--", "sleep=60000")
        cluster.wait_for_vm("writer", lambda vm: vm["restarting"])
        assert put(cluster, "writer", 1, "do write=0").status == 200
        assert restart.result().returncode == REFUSED
    assert cluster.send("writer", "count") == "2"


def test_a_job_that_ignores_sigterm_and_finishes_in_its_grace_does_not_run_again(c):
    started(c, "create", "job", "--up-after", 0.1, "--", "ignore-term", "swap=bonus", "sleep=3000", "exit=0")
    started(c, "restart", "job", "--")
    c.keel("vm", "restart", "job", back=True)
    vm = c.wait_for_vm("job", lambda vm: vm["state"] == "exited")
    assert vm["swaps_issued"] == 1


def goes_back_in_doubt(c, vm):
    back = keel(c, "vm", "restart", vm, "--back")
    return back.returncode == REFUSED and IN_DOUBT in back.stderr and c.vm(vm)["state"] == "exited"


@pytest.mark.parametrize("work_left_ms, first", [
    (1500, "say=1"), (0, "say=1"),
    pytest.param(1, "await-request", marks=open_bug("a job that has waited for a request runs again"))])
def test_a_job_that_handles_sigterm_and_finishes_regardless_does_not_run_again(c, work_left_ms, first):
    vm = f"handler-{work_left_ms}"
    # The signal ends the first sleep.
    started(c, "create", vm, "--up-after", 0.1, "--", first, "handle-term", "swap=bonus", "sleep=600000",
            f"sleep={work_left_ms}", "exit=0")
    started(c, "restart", vm, "--")
    assert goes_back_in_doubt(c, vm) and c.vm(vm)["swaps_issued"] == 1


def test_a_job_that_is_stopped_and_started_late_in_its_grace_does_not_run_again(c):
    started(c, "create", "resumed", "--up-after", 0.1, "--", "handle-term", "swap=bonus", "sleep=600000",
            "swap=signalled", "sleep=2000", "swap=last", "exit=0")
    with ThreadPoolExecutor() as pool:
        pool.submit(start, c, "restart", "resumed", "--")
        c.wait_for_vm("resumed", lambda now: now["swaps_issued"] == 2)
        time.sleep(1.5)
        c.keel("vm", "stop", "resumed")
        c.keel("vm", "start", "resumed")
    assert c.send("resumed", "count") == "1"
    assert goes_back_in_doubt(c, "resumed") and c.vm("resumed")["swaps_issued"] == 3


@open_bug("a-periodic-worker-stays-down")
def test_a_worker_that_takes_no_requests_runs_again(c):
    started(c, "create", "periodic", "--up-after", 0.1, "--restart", "on-failure", "--", "handle-term",
            "swap=round", "sleep=600000", "exit=0")
    started(c, "restart", "periodic", "--")
    c.keel("vm", "restart", "periodic", back=True)
    assert c.vm("periodic")["state"] == "running"


def test_a_worker_that_a_failed_restart_leaves_in_doubt_is_reported_and_can_be_run(c):
    started(c, "create", "worker", "--up-after", 0.1, "--disk", 1, "--", "handle-term", "swap=round",
            "sleep=600000", "note=1", "exit=0")
    failed = start(c, "restart", "worker", "--up-after", 5, "--", "abort-on-block=1")
    assert failed.returncode == REFUSED and IN_DOUBT in failed.stderr
    assert IN_DOUBT in c.vm("worker")["reason"]
    started(c, "restart", "worker", "--up-after", 0.1)
    assert c.wait_for_vm("worker", lambda vm: vm["swaps_issued"] == 2)["state"] == "running"


def test_a_server_that_is_slow_to_stop_runs_again(c):
    started(c, "create", "slow", "--disk", 1, "--", "swap=opened", "save-on-term", "slow-term")
    started(c, "restart", "slow", "--")
    c.keel("vm", "restart", "slow", back=True)
    assert c.send("slow", "count") == "1"


@pytest.mark.parametrize("way", ["signalfd", "sigpending"])
def test_a_server_that_sees_sigterm_without_taking_it_runs_again(c, way):
    started(c, "create", way, "--up-after", 0.1, "--", "await-request", "swap=opened", f"watch-term={way}")
    started(c, "restart", way, "--")
    c.keel("vm", "restart", way, back=True)
    assert c.wait_for_vm(way, lambda vm: vm["swaps_issued"] == 2)["state"] == "running"


def test_a_restart_that_changes_nothing_makes_no_release(c, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    started(c, "create", "same", "--root", tmp_path, "--disk", 32, program="/app")
    for options in ([], ["--outlet", "default"]):
        started(c, "restart", "same", *options, program="/app")
        assert releases(c, "same") == (1, None)


def test_going_back_to_the_present_release_is_remembered(c):
    started(c, "create", "back", "--env", "V=1")
    for value in (2, 3):
        assert c.call("POST", "/v1/vms/back/restart?back=1&request=incident", patience=30).status == 200
        assert c.send("back", "variable V") == str(value - 1)
        started(c, "restart", "back", "--env", f"V={value}")


def test_a_service_that_swaps_and_then_fails_does_not_pass_its_rehearsal(c):
    started(c, "create", "rehearsed")
    c.send("rehearsed", "count")
    failed = start(c, "restart", "rehearsed", "--http", 8080, "--", "swap=hello", "sleep=300", "exit=1")
    assert failed.returncode == REFUSED and "made up the outcomes" in failed.stderr
    assert c.send("rehearsed", "count") == "2"


def test_a_policy_restarts_a_program_whose_arguments_fill_their_limit(c):
    policy = len("KEEL_RESTART=always") + 9
    started(c, "create", "full", "--restart", "always", "--", "x" * (2**16 - 9 - policy))
    put(c, "full", 1, "do exit=1")
    assert c.send("full", "variable KEEL_RESTARTS") == "1"


def test_a_program_can_read_how_much_memory_it_uses(c):
    started(c, "create", "sized")
    before = int(c.send("sized", "resident"))
    c.send("sized", "do fill=16")
    assert 4096 <= int(c.send("sized", "resident")) - before < 4096 + 512


def test_a_replaced_secret_stays_hidden_and_leaves_with_its_release(c, tmp_path):
    (tmp_path / "old").write_text("first-hunter2")
    started(c, "create", "vault", "--secret", f"TOKEN={tmp_path}/old")
    failed = start(c, "restart", "vault", "--unset-env", "TOKEN", "--", "say=first-hunter2", "abort")
    assert "********" in failed.stderr and "hunter2" not in failed.stderr
    for release in (2, 3):
        started(c, "restart", "vault", "--unset-env", "TOKEN", "--env", f"V={release}")
    c.keel("vm", "export", "vault", tmp_path / "export")
    assert b"hunter2" not in (tmp_path / "export/state.img").read_bytes()


def test_an_import_lists_no_secret(c, tmp_path):
    (tmp_path / "token").write_text("hunter2")
    c.keel("vm", "create", "payer", "--program", SETTLE, "--secret", f"TOKEN={tmp_path}/token")
    c.keel("vm", "export", "payer", tmp_path / "export")
    c.send("payer", "settle invoice/hunter2 hunter2")
    listed = keel(c, "vm", "import", "copy", tmp_path / "export")
    said = listed.stdout + listed.stderr
    assert "invoice/*******" in said and "hunter2" not in said


def test_many_secrets_do_not_slow_a_vms_swaps(c, tmp_path):
    (tmp_path / "secret").write_text("zz")
    secrets = [f"--secret=S{n}={tmp_path}/secret" for n in range(2000)]
    c.keel("vm", "create", "many", "--program", SETTLE, *secrets)
    primary = c.wait_until_protected("many")["primary"]
    pid, = (server["pid"] for server in c.dev("status")["servers"] if server["name"] == primary)

    def cpu_seconds():
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
    before = cpu_seconds()
    for n in range(200):
        c.send("many", f"settle many-{n} v")
    assert cpu_seconds() - before < 1


def test_the_time_that_files_take_to_switch_is_not_the_programs(c, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    for verb, text in (("create", "1"), ("restart", "2")):
        for n in range(2500):
            (tmp_path / f"a-file-with-a-name-that-makes-its-folder-long-{n}").write_text(text)
        steps = ["abort"] if verb == "create" else []
        start(c, verb, "switcher", "--root", tmp_path, "--up-after", 0.5, "--timeout", 100, "--", *steps,
              program="/app")
    assert c.send("switcher", "count") == "1"
    assert keel(c, "vm", "restart", "switcher", "--back").returncode == REFUSED
    assert c.send("switcher", "count") == "2"


def test_a_restart_in_a_failover_takes_its_program_from_the_root(c, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    started(c, "create", "paused", "--root", tmp_path, "--disk", 32, "--hosts", "h2,h3,h4", program="/app")
    c.dev("pause", "h2", "h3")
    with ThreadPoolExecutor() as pool:
        try:
            c.wait_for_vm("paused", lambda vm: vm["program"] is None)
            restart = pool.submit(started, c, "restart", "paused", "--env", "V=2", program="/app")
            time.sleep(3)
        finally:
            c.dev("resume", "h2", "h3")
        restart.result()
    assert c.send("paused", "variable V") == "2"
