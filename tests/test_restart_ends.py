"""How a restart ends the old program and judges the new one, when they are quiet, waiting or stopped."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from declarations import BETWEEN_REQUESTS, ON_EXIT, WORKER
from test_languages import GO, SOURCES, output
from test_owed_swaps import acknowledge, check_books, owed, refusal
from test_restart import REFUSED, SETTLE, STARTER, keel, start, started
from test_restart_releases import releases
from test_services import exported_journal, parsed, start_example
from test_waiting_work import stalled_bank

CLOSING = ["--disk", 1, *ON_EXIT, "--", "save-on-term", "swap-on-term"]


@pytest.fixture
def c(steady_cluster):
    return steady_cluster


def put(c, vm, number, text):
    return c.call("PUT", f"/v1/vms/{vm}/inbox/desk/{number}", text.encode(), patience=90, timeout=0)


@pytest.mark.parametrize("grace", [30, 0])
def test_what_a_quiet_program_has_written_outlives_it(c, grace):
    vm = f"quiet-{grace}"
    started(c, "create", vm, *WORKER, "--disk", "1")
    # Reading it back would commit it, so only time can show that it has been written.
    c.send(vm, "then note=7")
    time.sleep(2)
    started(c, "restart", vm, "--grace", grace, "--up-after", 0)
    assert c.send(vm, "block") == "7"


def test_what_a_program_writes_in_its_grace_outlives_it(c):
    started(c, "create", "lingers", *WORKER, "--disk", 1, "--", "save-on-term", "stay-on-term")
    c.send("lingers", "count")
    started(c, "restart", "lingers", "--grace", 3, "--")
    assert c.send("lingers", "block") == "1"


def test_a_restart_leaves_a_program_that_waits_for_the_bank(c):
    c.create_vm("teller", safe_to_end="between-requests")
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


def start_payer(c, vm, manner, tmp_path, *options):
    output(GO, "build", "-o", tmp_path / "root/payer", SOURCES / "payer.go")
    started(c, "create", vm, "--root", tmp_path / "root", "--disk", 32, "--http", 8080, *options,
            program="/payer")
    assert c.call("PUT", f"/v1/vms/{vm}/inbox/desk/1?path=/pay?{manner}", patience=30).status == 200


def listed(c, vm, tmp_path):
    """The numbers on the owed list, which must have all that the payer has not booked."""
    return check_books(c, vm, tmp_path, lambda key: int(key[19:]))  # A key has its number after the time.


@pytest.mark.parametrize("manner", [
    "", "graceful", "cancelling", "impatient", "hesitant", "persistent", "lingering"])
def test_a_service_that_always_has_a_swap_open_is_ended_only_when_told(c, slow_bank, manner, tmp_path):
    vm = f"busy{manner}"
    start_payer(c, vm, manner, tmp_path)
    c.wait_for_vm(vm, lambda now: now["swaps_issued"] > 20)
    assert refusal(c, vm, program="/payer") == "undeclared"  # It could be amid a transfer at any moment.
    assert refusal(c, vm, "--finish-within", 0.5, program="/payer") == "held"
    assert listed(c, vm, tmp_path) and c.vm(vm)["held"]
    assert "was killed" not in keel(c, "vm", "logs", vm).stdout


def test_one_that_finishes_its_work_at_sigterm_is_restarted_with_true_books(c, slow_bank, tmp_path):
    start_payer(c, "graceful", "graceful", tmp_path, *ON_EXIT)
    c.wait_for_vm("graceful", lambda now: now["swaps_issued"] > 20)
    started(c, "restart", "graceful", program="/payer")
    assert not listed(c, "graceful", tmp_path)


def test_one_that_ignores_sigterm_is_killed_with_true_books(c, slow_bank, tmp_path):
    start_payer(c, "stubborn", "stubborn", tmp_path)
    c.wait_for_vm("stubborn", lambda now: now["swaps_issued"] > 20)
    assert refusal(c, "stubborn", "--grace", 2, "--finish-within", 5, program="/payer") == "held"
    assert listed(c, "stubborn", tmp_path)
    assert "was killed" in keel(c, "vm", "logs", "stubborn").stdout


@pytest.mark.parametrize("manner", ["unheeding", "unhurried"])
def test_a_service_that_exits_with_calls_in_flight_holds_its_successor(c, slow_bank, manner, tmp_path):
    """It exits with 0, but the declaration is false of it, and Keel can see that."""
    start_payer(c, manner, manner, tmp_path, *ON_EXIT)
    c.wait_for_vm(manner, lambda now: now["swaps_issued"] > 20)
    assert refusal(c, manner, program="/payer") == "held"
    assert listed(c, manner, tmp_path)
    acknowledge(c, manner)
    c.wait_for_vm(manner, lambda now: now["state"] == "running" and now["program"]["up"])


@pytest.mark.parametrize("manner", ["sleepy", "forgetful", "lapsed", "mixed", "reformed", "relapsed", "away"])
def test_a_service_that_is_owed_an_outcome_is_ended_only_when_told(c, slow_bank, manner, tmp_path):
    if manner in ("mixed", "reformed", "relapsed", "away"):
        c.bank("behave", reply_ms=[700, 701])
    start_payer(c, manner, manner, tmp_path)
    c.wait_for_vm(manner, lambda now: now["swaps_answered"] > 1)
    assert refusal(c, manner, program="/payer") == "undeclared"
    c.keel("vm", "set", manner, *BETWEEN_REQUESTS)  # That is false of it, and Keel can see so.
    assert refusal(c, manner, program="/payer") in ("swaps_owed", "stray")
    assert refusal(c, manner, "--finish-within", 0.5, program="/payer") == "held"
    assert listed(c, manner, tmp_path)


def test_a_service_that_never_reads_its_outcomes_is_restarted_if_it_reconciles(c, slow_bank, tmp_path):
    start_payer(c, "reconciles", "lapsed", tmp_path)
    c.wait_for_vm("reconciles", lambda now: now["swaps_issued"] > 20)
    started(c, "restart", "reconciles", "--reconciles", program="/payer")
    assert listed(c, "reconciles", tmp_path)


def test_a_service_that_was_stopped_with_a_caller_away_must_be_started_first(c, slow_bank, tmp_path):
    start_payer(c, "gave-up", "once", tmp_path, *BETWEEN_REQUESTS)  # False of it, as Keel can see.
    c.wait_for_vm("gave-up", lambda now: now["swaps_answered"] == 1)
    c.keel("vm", "stop", "gave-up")
    for _ in range(2):
        assert refusal(c, "gave-up", program="/payer") == "needs_start"
        c.keel("vm", "move", "gave-up")
    assert listed(c, "gave-up", tmp_path) == {1}
    acknowledge(c, "gave-up")
    c.keel("vm", "start", "gave-up")
    started(c, "restart", "gave-up", program="/payer")


def test_a_caller_that_is_away_is_known_if_its_vm_is_stopped_during_a_failover(cluster, tmp_path):
    cluster.bank("behave", reply_ms=[700, 701])
    start_payer(cluster, "away", "away", tmp_path, *BETWEEN_REQUESTS)  # False of it, as Keel can see.
    primary = cluster.wait_until_protected("away")["primary"]
    cluster.dev("kill", primary)
    cluster.keel("vm", "stop", "away")
    assert refusal(cluster, "away", program="/payer") == "needs_start"


@pytest.mark.parametrize("end", ["grace=0", "grace=1", "outgrow"])
def test_a_killed_program_leaves_no_robust_mutex_locked(c, end, tmp_path):
    vm = "locks-" + end.replace("=", "-")
    shutil.copy(STARTER, tmp_path / "app")
    started(c, "create", vm, "--root", tmp_path, "--disk", 32, *WORKER, "--", "lock", "ignore-term",
            program="/app")
    if end == "outgrow":
        put(c, vm, 1, "do outgrow")
    started(c, "restart", vm, "--up-after", 0, *([] if end == "outgrow" else [f"--{end}"]), program="/app")
    assert c.send(vm, "count") == "1"


def test_a_program_with_the_devices_that_always_has_a_swap_open_is_ended_only_when_told(c, slow_bank):
    started(c, "create", "swapper", *WORKER)
    c.send("swapper", "then keep-swapping")
    c.wait_for_vm("swapper", lambda now: now["swaps_issued"] > 20)
    assert refusal(c, "swapper", program=STARTER) == "undeclared"
    assert refusal(c, "swapper", "--finish-within", 0.5, program=STARTER) == "held"
    made = c.wait_for_vm("swapper", lambda now: now["swaps_answered"] == now["swaps_issued"])["swaps_issued"]
    assert sum(swap.get("unlisted", 1) for swap in owed(c, "swapper")["swaps"]) == made
    acknowledge(c, "swapper")
    assert c.send("swapper", "count") == "1"


def test_a_program_that_finishes_at_sigterm_outlasts_its_grace_while_the_bank_is_silent(c):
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
    started(cluster, "restart", "hangs", "--grace", 3, "--timeout", 40, "--reconciles", program="/payer")
    assert listed(cluster, "hangs", tmp_path)


@pytest.mark.parametrize("language", ["go", "rust", "cpp", "python"])
def test_an_example_records_a_credit_that_was_made_after_it_ended(c, language, tmp_path):
    service = start_example(c, language, tmp_path / "root")
    assert service.ask(f"{language} 5".encode()).body == b"5\n"
    with ThreadPoolExecutor() as pool, stalled_bank(c):
        cut = pool.submit(put, c, service.name, 1, f"{language} 7")
        c.wait_for_vm(service.name, lambda vm: vm["swaps_issued"] == 2)
        started(c, "restart", service.name, "--finish-within", 0, "--grace", 0, "--up-after", 0,
                "--reconciles", program=service.program)
        assert cut.result().status == 409
    assert parsed(put(c, service.name, 2, f"{language} 1").body).body == b"13\n"
    assert exported_journal(service, language, tmp_path / "export") == {language: [5, 12, 13]}


@pytest.mark.parametrize("vm, steps", [("swaps", ["swap-on-term"]), ("stays", ["stay-on-term"])])
def test_a_stopped_program_that_cannot_end_by_itself_is_left_as_it_is(c, vm, steps):
    started(c, "create", vm, *WORKER, "--disk", 1, "--", "save-on-term", *steps)
    c.send(vm, "count")
    c.keel("vm", "stop", vm)
    assert refusal(c, vm, "--grace", 1, program=STARTER) == "needs_start"
    c.keel("vm", "start", vm)
    # Its handler would have written the block.
    assert [c.send(vm, text) for text in ("count", "block")] == ["2", "0"]
    c.keel("vm", "stop", vm)
    started(c, "restart", vm, "--grace", 1, "--kill")
    c.keel("vm", "start", vm)
    assert (c.send(vm, "count"), c.vm(vm)["swaps_issued"]) == ("1", 0)


def park(c, vm):
    """Leaves a VM that was stopped in its old program's grace, so that the restart waits for its start."""
    started(c, "create", vm, *CLOSING)
    c.send(vm, "count")
    with ThreadPoolExecutor() as pool, stalled_bank(c):
        restart = pool.submit(start, c, "restart", vm, "--env", "V=2", "--")
        c.wait_for_vm(vm, lambda now: now["swaps_issued"] == 1)
        c.keel("vm", "stop", vm)
        assert "goes on at" in restart.result().stderr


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
    started(c, "create", "late", "--kind", "worker", "--disk", 1, "--env", "V=1", "--", "save-on-term")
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
    started(c, "create", "clock", "--kind", "worker", "--restart", "on-failure", "--disk", 1, "--",
            "save-on-term")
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
    started(cluster, "create", "writer", *BETWEEN_REQUESTS, "--disk", 272)
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(start, cluster, "restart", "writer", "--http", 8080, "--start-within", 8,
                              "--", "sleep=60000")
        cluster.wait_for_vm("writer", lambda vm: vm["restarting"])
        assert put(cluster, "writer", 1, "do write=0").status == 200
        assert restart.result().returncode == REFUSED
    assert cluster.send("writer", "count") == "2"


def test_a_restart_that_changes_nothing_makes_no_release(c, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    started(c, "create", "same", "--root", tmp_path, "--disk", 32, *WORKER, program="/app")
    for options in ([], ["--outlet", "default"]):
        started(c, "restart", "same", *options, program="/app")
        assert releases(c, "same") == (1, None)


def test_going_back_to_the_present_release_is_remembered(c):
    started(c, "create", "back", *WORKER, "--env", "V=1")
    for value in (2, 3):
        assert c.call("POST", "/v1/vms/back/restart?back=1&request=incident", patience=30).status == 200
        assert c.send("back", "variable V") == str(value - 1)
        started(c, "restart", "back", "--env", f"V={value}")


def test_a_service_that_swaps_and_then_fails_does_not_pass_its_rehearsal(c):
    started(c, "create", "rehearsed", *BETWEEN_REQUESTS)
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
    started(c, "create", "vault", *WORKER, "--secret", f"TOKEN={tmp_path}/old")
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
        start(c, verb, "switcher", "--root", tmp_path, "--up-after", 0.5, "--timeout", 100, *WORKER,
              "--", *steps, program="/app")
    assert c.send("switcher", "count") == "1"
    assert keel(c, "vm", "restart", "switcher", "--back").returncode == REFUSED
    assert c.send("switcher", "count") == "2"


def test_a_restart_in_a_failover_takes_its_program_from_the_root(c, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    started(c, "create", "paused", "--root", tmp_path, "--disk", 32, "--hosts", "h2,h3,h4", *WORKER,
            program="/app")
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
