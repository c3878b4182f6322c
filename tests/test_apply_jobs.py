"""`keel apply` starts a job only for a new `run`, and restarts a payer only if it is declared safe to end."""

import io
import os
import shutil
import tarfile

import pytest

from harness import BUILD
from test_apply import REFUSED, c, declare, refusal  # noqa: F401
from test_jobs import acknowledge
from test_restart import keel

ROOT = {"root": "root", "program": "/app", "disk": 32, "memory": 64}
KINDS = pytest.mark.parametrize("kind", [{"kind": "job"}, {}], ids=["declared", "default"])


@pytest.fixture
def root(tmp_path):
    (tmp_path / "root").mkdir()
    shutil.copy(BUILD / "guests/starter", tmp_path / "root/app")
    return tmp_path / "root"


@pytest.fixture
def job(declare):  # noqa: F811
    def write(payee="alice", **keys):
        undeclared = {"name": "job", "program": "starter", "kind": None, "safe_to_end": None}
        return declare(**undeclared | {"args": [f"pay={payee}", "exit=0"]} | keys)
    return write


def payments(cluster):
    return cluster.wait_for_vm("job", lambda vm: vm["state"] == "exited")["swaps_issued"]


def apply(cluster, file):
    """Gives the payments so far, and whether the command said that it had not run the job."""
    done = keel(cluster, "apply", file, "--yes", "--watch", 0)
    assert done.returncode == 0, done.stderr
    return payments(cluster), "not run again" in done.stderr


def refused(cluster, file, *options):
    """Gives the message of a command that has changed nothing."""
    def seen():
        vm = cluster.vm("job")
        return vm["program"], vm["swaps_issued"], vm["state"], vm["memory_mib"], vm["labels"]

    before = seen()
    done = keel(cluster, "apply", file, "--yes", "--watch", 0, *options)
    assert (done.returncode, seen()) == (REFUSED, before), done.stderr
    return done.stderr


@KINDS
def test_modes_folders_and_caches_run_no_job_again(c, job, root, kind):  # noqa: F811
    (root / "rates").write_text("1")
    assert apply(c, job(**ROOT | kind)) == (1, False)
    (root / "rates").chmod(0o666)
    assert "`keel vm set VM --run NAME`" in refused(c, job(**ROOT | kind))
    c.keel("vm", "set", "job", run="jan")
    file = job(**ROOT | kind, run="jan")
    assert apply(c, file) == (1, True)
    (root / "__pycache__").mkdir()
    (root / "__pycache__/rates.pyc").write_text("has a time")
    assert apply(c, file) == (1, True)
    assert c.keel("apply", file, plan=True)["changes"] == []
    (root / "rates").write_text("2")
    assert apply(c, job(**ROOT | kind, run="feb")) == (2, False)


def test_a_new_secret_runs_no_job_again(c, job, tmp_path):  # noqa: F811
    for count, token in enumerate(["first-token", "second-token"]):
        (tmp_path / "token").write_text(token)
        assert apply(c, job(secrets={"TOKEN": "token"}, run="jan")) == (1, count > 0)
    assert "only a new `run` starts" in refused(c, job(env={"MONTH": "feb"}))
    assert apply(c, job(env={"MONTH": "feb"}, run="feb")) == (2, False)


@pytest.mark.parametrize("where", [{}, ROOT], ids=["executable", "root"])
def test_an_earlier_job_runs_again_only_under_a_new_name(c, job, root, where):  # noqa: F811
    def file(month, **keys):
        for batch in root.glob("*.csv"):
            batch.unlink()
        (root / f"{month}.csv").write_text(month)
        return job(month, **where | {"run": month} | keys)

    assert apply(c, file("jan", run=None)) == (1, False)
    assert [apply(c, file(month)) for month in ("feb", "mar")] == [(2, False), (3, False)]
    c.keel("vm", "move", "job")
    for month in "jan", "feb", "apr":
        assert "only a new `run` starts" in refused(c, file(month, run=None))
    c.keel("vm", "restart", "job", back=True)
    assert [apply(c, file(month)) for month in ("mar", "feb")] == [(3, True)] * 2
    assert apply(c, file("jan", run="again")) == (4, False)


def test_a_job_that_paid_and_failed_as_it_started_is_remembered(c, job):  # noqa: F811
    def fails():
        file = job(run="bob", reconciles=True, up_after_s=0, args=["pay=bob", "sleep=300", "exit=7"])
        return keel(c, "apply", file, "--yes", "--watch", 10).returncode != 0

    apply(c, job(reconciles=True))
    assert fails() and payments(c) == 2
    acknowledge(c, "job")
    assert apply(c, job("carol", run="carol")) == (3, False)
    assert fails() and payments(c) == 3


def test_a_job_that_was_replaced_before_its_start_has_not_run(c, job, tmp_path):  # noqa: F811
    apply(c, job())
    c.keel("vm", "stop", "job")
    for token in "wrong-token", "right-token":
        (tmp_path / "token").write_text(token)
        file = job("bob", secrets={"TOKEN": "token"}, run="feb")
        assert "are stopped" in refusal(c, "apply", file, yes=True, watch=0, kill=True)[1]
    c.keel("vm", "start", "job", no_wait=True)
    assert c.wait_for_vm("job", lambda vm: vm["swaps_issued"] == 2) and apply(c, file) == (2, False)


@KINDS
def test_an_unfinished_job_is_pruned_only_with_kill(c, declare, job, kind):  # noqa: F811
    c.keel("apply", job(args=[], **kind), watch=0)
    code, message = refusal(c, "apply", declare(), yes=True, watch=0, prune="name=*")
    assert (code, c.vm("job")["state"]) == (REFUSED, "running") and "--kill" in message
    c.keel("apply", declare(), yes=True, watch=0, prune="name=*", kill=True)
    assert [vm["name"] for vm in c.keel("vm", "list")["vms"]] == ["teller"]


def test_going_back_does_not_kill_the_job_that_the_rollout_started(c, declare, job):  # noqa: F811
    def file(payee, other):
        first = job(run=payee, reconciles=True, args=[f"pay={payee}"]).read_text()
        path = declare(name="other", program="starter", args=[other])
        path.write_text(first + path.read_text())
        return path

    c.keel("apply", file("alice", "say=1"), watch=0)
    code, message = refusal(c, "apply", file("bob", "abort"), yes=True, watch=0, kill=True)
    vm = c.vm("job")
    assert (code, vm["state"], vm["program"]["args"]) == (1, "running", ["pay=bob"]) and "job" in message
    assert c.keel("apply", abort=True, yes=True, kill=True)["returned"] == ["job"]
    assert payments(c) == 2


@KINDS
@pytest.mark.parametrize("home", [{}, {"HOME": "/home/app"}], ids=["alone", "with a change"])
@pytest.mark.parametrize("past, paid", [("jan", 2), ("feb", 1)], ids=["new", "past"])
def test_a_first_name_for_the_same_command_needs_a_name_for_the_past_run(
        c, job, kind, home, past, paid):  # noqa: F811
    assert apply(c, job(**kind)) == (1, False)
    file = job(env=home, run="feb", **kind)
    assert "`keel vm set VM --run feb`" in refused(c, file)
    c.keel("vm", "set", "job", run=past)
    assert apply(c, file)[0] == paid


def restart(cluster, root, name):
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
        tar.add(root, ".")
    answer = cluster.call("POST", f"/v1/vms/job/restart?program=/app&request={name}", archive.getvalue(),
                          patience=60, timeout=120)
    return answer.status, payments(cluster)


def test_a_request_names_its_restart_whatever_its_files_times(c, root):  # noqa: F811
    c.keel("vm", "create", "job", "--root", root, "--program", "/app", "--disk", 32, "--kind", "job", "--",
           "pay=alice", "exit=0")
    assert payments(c) == 1
    (root / "batch").write_text("february")
    assert restart(c, root, "february") == (200, 2)
    os.utime(root / "batch", (1e9, 1e9))  # As after a fresh checkout.
    assert restart(c, root, "february") == (200, 2)
    for setting in "whole_root=true", "own_grace_ms=90000":
        assert restart(c, root, f"february&{setting}") == (409, 2)
    (root / "batch").write_text("march")
    assert restart(c, root, "february") == (409, 2)
    assert restart(c, root, "march") == (200, 3)


ON_EXIT = {"safe_to_end": "on-exit"}
BATCH = {"args": ["pay=jan", "save-on-term"], "disk": 8}


@pytest.mark.parametrize("keys", [{"kind": "worker"}, {"restart": "on-failure"}, ON_EXIT], ids=str)
def test_workers_get_new_secrets_and_earlier_files(c, job, tmp_path, keys):  # noqa: F811
    for token, level in ("first", "info"), ("second", "info"), ("second", "debug"), ("second", "info"):
        (tmp_path / "token").write_text(f"{token}-token")
        c.keel("apply", job(count=2, args=["save-on-term"], disk=8, env={"LOG": level},
                            secrets={"TOKEN": "token"}, **keys), yes=True, watch=0)
        assert [c.send(vm, "count") for vm in ("job-1", "job-2")] == ["1"] * 2


def test_a_worker_that_has_been_quiet_since_it_paid_gets_new_secrets_and_earlier_files(
        c, job, tmp_path):  # noqa: F811
    def apply_version(version, token="first-token"):
        (tmp_path / "token").write_text(token)
        c.keel("apply", job(args=[f"say={version}"], secrets={"TOKEN": "token"},
                            safe_to_end="between-requests"), yes=True, watch=0)

    apply_version("v1")
    c.send("job", "do pay=alice")
    for arguments in ["v2"], ["v2", "second-token"], ["v3"], ["v2"]:
        apply_version(*arguments)
    assert (c.send("job", "count"), c.vm("job")["program"]["release"]) == ("1", 5)


@pytest.mark.parametrize("asked", [False, True], ids=["quiet", "asked"])
def test_a_running_batch_gets_a_new_secret_only_as_a_worker(c, job, tmp_path, asked):  # noqa: F811
    def file(token, **keys):
        (tmp_path / "token").write_text(token)
        return job(secrets={"TOKEN": "token"}, **BATCH | keys)

    c.keel("apply", file("first-token"), watch=0)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1 and vm["program"]["up"])
    if asked:
        c.send("job", "count")
    for options in [], ["--plan"], ["--kill"]:
        assert "counts as a job" in refused(c, file("second-token"), *options)
    assert "`safe_to_end = " in refused(c, file("second-token", kind="worker"))
    c.keel("apply", file("second-token", **ON_EXIT), yes=True, watch=0)
    c.wait_for_vm("job", lambda vm: (vm["state"], vm["swaps_issued"]) == ("running", 2))


def test_more_memory_does_not_repeat_a_running_batch(c, job):  # noqa: F811
    c.keel("apply", job(**BATCH, memory=64), watch=0)
    assert c.send("job", "count") == "1"
    c.keel("apply", job(**BATCH, memory=96), watch=0)
    assert (c.send("job", "count"), c.vm("job")["swaps_issued"], c.vm("job")["memory_mib"]) == ("2", 1, 96)


@pytest.mark.parametrize("goes_back", [False, True], ids=["replaced", "gone back to"])
def test_another_programs_client_makes_no_worker_of_a_batch(c, job, goes_back):  # noqa: F811
    def report():
        file = job(args=["say=report"], disk=8, reconciles=True, safe_to_end="between-requests")
        c.keel("apply", file, yes=True, watch=0, kill=True)
        acknowledge(c, "job")
        assert c.send("job", "count") == "1"

    c.keel("apply", job(**BATCH), watch=0)
    c.send("job", "count")
    report()
    if goes_back:
        assert "was not run again" in keel(c, "vm", "restart", "job", "--back").stderr
        report()
    assert "only a new `run` starts" in refused(c, job(**BATCH)) and c.vm("job")["swaps_issued"] == 1
    c.keel("apply", job(**BATCH, run="again"), yes=True, watch=0)
    assert (c.send("job", "count"), c.vm("job")["swaps_issued"]) == ("1", 2)


def test_a_payer_is_restarted_only_if_both_releases_are_safe_to_end(c, job, tmp_path):  # noqa: F811
    def file(version, **keys):
        return job(args=[f"say={version}"], kind="worker", **keys)

    safe = {"safe_to_end": "between-requests"}
    for version in "v1", "v2":
        c.keel("apply", file(version), yes=True, watch=0)
    c.send("job", "do pay=alice")
    for options in [], ["--plan"], ["--kill"]:
        assert "the file does not say" in refused(c, file("v3"), *options)
        assert "`keel vm set job --safe-to-end between-requests`" in refused(c, file("v3", **safe), *options)
    assert "`keel vm set job " in refused(c, file("v2", env={"MODE": "other"}, **safe))
    # Only a secret is new, so what the file says is true of the running release too.
    (tmp_path / "token").write_text("first-token")
    c.keel("apply", file("v2", secrets={"TOKEN": "token"}, **safe), yes=True, watch=0)
    assert "the file does not say" in refused(c, file("v3"))
    c.keel("apply", file("v3", **safe), yes=True, watch=0)
    assert (c.send("job", "count"), c.vm("job")["swaps_issued"]) == ("1", 1)


@pytest.mark.parametrize("old, change", [
    ({"args": ["say=1", "exit=0"]}, {"env": {"MODE": "loop"}}),
    ({"args": ["say=1", "exit=0"]}, {"memory": 32}),
    ({"args": ["say=1"]}, {"env": {"MODE": "loop"}}), ({"args": ["say=1"], "kind": "job"}, {"memory": 32}),
    ({"args": ["say=1"], "safe_to_end": "between-requests"}, {"memory": 32})], ids=str)
def test_a_file_does_not_redeclare_a_release_that_it_may_go_back_to(c, job, old, change):  # noqa: F811
    c.keel("apply", job(**old), watch=0)
    plan = c.keel("apply", job(**old | change | ON_EXIT | {"kind": "worker"}), plan=True)
    assert "restart for" in str(plan) and "declare" not in str(plan["changes"])


def test_a_successor_that_reconciles_needs_nothing_of_the_running_release(c, job):  # noqa: F811
    c.keel("apply", job(args=["say=v1"], kind="worker"), watch=0)
    c.send("job", "do pay=alice")
    c.keel("apply", job(args=["say=v2"], reconciles=True, safe_to_end="between-requests"), yes=True, watch=0)
    assert (c.send("job", "count"), c.vm("job")["owed_swaps"]) == ("1", 1)
