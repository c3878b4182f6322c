"""`keel apply` starts a job only for work that its VM has never done, and never skips one in silence."""

import io
import os
import shutil
import tarfile

import pytest

from harness import BUILD
from open_bugs import open_bug
from test_apply import REFUSED, c, declare, refusal  # noqa: F401
from test_restart import keel

ROOT = {"root": "root", "program": "/app", "disk": 32, "memory": 64}
KINDS = pytest.mark.parametrize("kind", [{"kind": "job"}, {}], ids=["declared", "undeclared"])


@pytest.fixture
def root(tmp_path):
    (tmp_path / "root").mkdir()
    shutil.copy(BUILD / "guests/starter", tmp_path / "root/app")
    return tmp_path / "root"


@pytest.fixture
def job(declare):  # noqa: F811
    def write(payee="alice", **keys):
        return declare(**{"name": "job", "program": "starter", "args": [f"swap={payee}", "exit=0"]} | keys)
    return write


def payments(cluster):
    return cluster.wait_for_vm("job", lambda vm: vm["state"] == "exited")["swaps_issued"]


def apply(cluster, file):
    """Gives the payments so far, and whether the command said that it had not run the job."""
    done = keel(cluster, "apply", file, "--yes", "--watch", 0)
    assert done.returncode == 0, done.stderr
    return payments(cluster), "not run again" in done.stderr


@KINDS
def test_modes_folders_and_caches_run_no_job_again(c, job, root, kind):  # noqa: F811
    (root / "rates").write_text("1")
    file = job(**ROOT | kind)
    assert apply(c, file) == (1, False)
    (root / "rates").chmod(0o666)
    assert apply(c, file) == (1, True)
    (root / "__pycache__").mkdir()
    (root / "__pycache__/rates.pyc").write_text("has a time")
    assert apply(c, file) == (1, True)
    assert c.keel("apply", file, plan=True)["changes"] == []
    (root / "rates").write_text("2")
    assert apply(c, file) == (2, False)


@KINDS
def test_a_new_secret_runs_no_job_again(c, job, tmp_path, kind):  # noqa: F811
    for count, token in enumerate(["first-token", "second-token"]):
        (tmp_path / "token").write_text(token)
        assert apply(c, job(secrets={"TOKEN": "token"}, **kind)) == (1, count > 0)
    assert apply(c, job(env={"HOME": "/home/app"}, **kind)) == (1, True)
    assert apply(c, job(env={"MONTH": "feb"}, **kind)) == (2, False)


@KINDS
@pytest.mark.parametrize("where", [{}, ROOT], ids=["executable", "root"])
def test_an_earlier_job_runs_again_only_under_a_new_name(c, job, root, kind, where):  # noqa: F811
    def file(month, **keys):
        for batch in root.glob("*.csv"):
            batch.unlink()
        (root / f"{month}.csv").write_text(month)
        return job(month, **where | kind | keys)

    assert [apply(c, file(month)) for month in ("jan", "feb", "mar")] == [(1, False), (2, False), (3, False)]
    c.keel("vm", "move", "job")
    for month in "jan", "feb":
        code, message = refusal(c, "apply", file(month), yes=True, watch=0)
        assert code == REFUSED and "a new `run`" in message
    c.keel("vm", "restart", "job", back=True)
    assert apply(c, file("mar")) == (3, True)
    assert apply(c, file("jan", kind="job", run="again")) == (4, False)


def test_a_job_that_paid_and_failed_as_it_started_is_remembered(c, job):  # noqa: F811
    apply(c, job(kind="job"))
    failing = job(kind="job", up_after_s=0, args=["swap=bob", "sleep=300", "exit=7"])
    assert keel(c, "apply", failing, "--yes", "--watch", 10).returncode != 0
    assert apply(c, job("carol", kind="job")) == (3, False)
    failing = job(kind="job", up_after_s=0, args=["swap=bob", "sleep=300", "exit=7"])
    assert "a new `run`" in refusal(c, "apply", failing, yes=True, watch=0)[1] and payments(c) == 3


@pytest.mark.parametrize("named", [False, True])
def test_a_job_that_was_replaced_before_its_start_has_not_run(c, job, tmp_path, named):  # noqa: F811
    apply(c, job(kind="job"))
    c.keel("vm", "stop", "job")
    for token in "wrong-token", "right-token":
        (tmp_path / "token").write_text(token)
        file = job("bob", kind="job", secrets={"TOKEN": "token"}, **{"run": "feb"} if named else {})
        assert "are stopped" in refusal(c, "apply", file, yes=True, watch=0, kill=True)[1]
    c.keel("vm", "start", "job", no_wait=True)
    assert c.wait_for_vm("job", lambda vm: vm["swaps_issued"] == 2) and apply(c, file) == (2, False)


def test_an_unfinished_job_is_pruned_only_with_kill(c, declare, job):  # noqa: F811
    c.keel("apply", job(kind="job", args=[]), watch=0)
    code, message = refusal(c, "apply", declare(), yes=True, watch=0, prune="name=*")
    assert (code, c.vm("job")["state"]) == (REFUSED, "running") and "--kill" in message
    c.keel("apply", declare(), yes=True, watch=0, prune="name=*", kill=True)
    assert [vm["name"] for vm in c.keel("vm", "list")["vms"]] == ["teller"]


def test_going_back_does_not_kill_the_job_that_the_rollout_started(c, declare, job):  # noqa: F811
    def file(payee, other):
        first = job(kind="job", args=[f"swap={payee}"]).read_text()
        path = declare(name="other", program="starter", args=[other])
        path.write_text(first + path.read_text())
        return path

    c.keel("apply", file("alice", "say=1"), watch=0)
    code, message = refusal(c, "apply", file("bob", "abort"), yes=True, watch=0, kill=True)
    vm = c.vm("job")
    assert (code, vm["state"], vm["program"]["args"]) == (1, "running", ["swap=bob"]) and "job" in message
    assert c.keel("apply", abort=True, yes=True, kill=True)["returned"] == ["job"]


@pytest.mark.parametrize("naming, paid", [([], 2), (["--run", "feb"], 1)], ids=["new", "past"])
def test_an_undeclared_job_that_was_not_run_again_uses_up_no_run(c, job, naming, paid):  # noqa: F811
    assert apply(c, job()) == (1, False)
    home = {"HOME": "/home/app"}
    advice = "`keel vm set VM --kind job`"
    assert advice in keel(c, "apply", job(env=home), "--yes", "--watch", 0).stderr
    file = job(env=home, kind="job", run="feb")
    code, message = refusal(c, "apply", file, yes=True, watch=0)
    assert code == REFUSED and advice in message
    c.keel("vm", "set", "job", "--kind", "job", *naming)
    assert apply(c, file) == (paid, False)


def restart(cluster, root, name):
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
        tar.add(root, ".")
    answer = cluster.call("POST", f"/v1/vms/job/restart?program=/app&request={name}", archive.getvalue(),
                          patience=60, timeout=120)
    return answer.status, payments(cluster)


def test_a_request_names_its_restart_whatever_its_files_times(c, root):  # noqa: F811
    c.keel("vm", "create", "job", "--root", root, "--program", "/app", "--disk", 32, "--kind", "job", "--",
           "swap=alice", "exit=0")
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


@pytest.mark.parametrize("policy", ["never", "on-failure"])
def test_undeclared_workers_that_end_well_get_new_secrets_and_earlier_files(
        c, job, tmp_path, policy):  # noqa: F811
    for token, level in ("first", "info"), ("second", "info"), ("second", "debug"), ("second", "info"):
        (tmp_path / "token").write_text(f"{token}-token")
        c.keel("apply", job(count=2, args=["save-on-term"], disk=8, restart=policy, env={"LOG": level},
                            secrets={"TOKEN": "token"}), yes=True, watch=0)
        assert [c.vm(vm)["state"] for vm in ("job-1", "job-2")] == ["running"] * 2


def test_a_worker_that_pays_and_has_clients_needs_no_kind_for_a_new_secret(c, job, tmp_path):  # noqa: F811
    for token in "first-token", "second-token":
        (tmp_path / "token").write_text(token)
        c.keel("apply", job(args=["swap=alice", "save-on-term"], disk=8, secrets={"TOKEN": "token"}),
               yes=True, watch=0)
        assert c.send("job", "count").isdigit()


def test_what_may_be_a_running_batch_gets_a_new_secret_only_with_a_kind(c, job, tmp_path):  # noqa: F811
    def file(token, **kind):
        (tmp_path / "token").write_text(token)
        return job(args=["swap=alice", "save-on-term"], disk=8, secrets={"TOKEN": "token"}, **kind)

    c.keel("apply", file("first-token"), watch=0)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)
    code, message = refusal(c, "apply", file("second-token"), yes=True, watch=0)
    vm = c.vm("job")
    assert (code, vm["state"], vm["swaps_issued"]) == (REFUSED, "running", 1) and "may be a batch" in message
    c.keel("apply", file("second-token", kind="worker"), yes=True, watch=0)
    c.wait_for_vm("job", lambda vm: (vm["state"], vm["swaps_issued"]) == ("running", 2))


@open_bug("an undeclared batch that has had a client passes for a worker, and pays again", race=True)
def test_a_new_secret_does_not_repeat_a_running_batch_that_has_had_a_client(c, job, tmp_path):  # noqa: F811
    file = job(args=["swap=alice", "save-on-term"], disk=8, secrets={"TOKEN": "token"})
    (tmp_path / "token").write_text("first-token")
    c.keel("apply", file, watch=0)
    c.send("job", "count")  # It answers only once it has paid.
    (tmp_path / "token").write_text("second-token")
    done = keel(c, "apply", file, "--yes", "--watch", 0)
    assert done.returncode in (0, REFUSED), done.stderr
    c.send("job", "count")
    assert c.vm("job")["swaps_issued"] == 1


def swaps_after(c, file):  # noqa: F811
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)
    if keel(c, "apply", file, "--yes", "--watch", 0).returncode != REFUSED:
        c.send("job", "count")  # It answers only once it has paid.
    return c.vm("job")["swaps_issued"]


def test_a_later_programs_client_makes_no_worker_of_a_batch(c, job):  # noqa: F811
    batch = {"args": ["swap=jan", "save-on-term"], "disk": 8}
    c.keel("apply", job(**batch), watch=0)
    c.wait_for_vm("job", lambda vm: vm["swaps_answered"] == 1)
    c.keel("apply", job(args=["say=report"], disk=8), yes=True, watch=0)
    c.send("job", "count")
    assert swaps_after(c, job(**batch)) == 1


def test_an_earlier_programs_client_makes_no_worker_of_a_batch(c, job, tmp_path):  # noqa: F811
    c.keel("apply", job(args=["say=report"], disk=8), watch=0)
    c.send("job", "count")
    (tmp_path / "token").write_text("first-token")
    file = job(args=["swap=jan", "save-on-term"], disk=8, secrets={"TOKEN": "token"})
    c.keel("apply", file, yes=True, watch=0)
    (tmp_path / "token").write_text("second-token")
    assert swaps_after(c, file) == 1


@open_bug("more memory restarts an undeclared batch, which pays again", race=True)
def test_more_memory_does_not_repeat_a_running_batch(c, job):  # noqa: F811
    c.keel("apply", job(args=["swap=jan"], disk=8, memory=64), watch=0)
    assert swaps_after(c, job(args=["swap=jan"], disk=8, memory=96)) == 1
