"""Each kind of program against each way to start one: a job starts only when a command brings its run."""

import pytest

from test_apply import c, declare  # noqa: F401
from test_apply_jobs import apply, job, payments, refused  # noqa: F401
from test_jobs import acknowledge
from test_restart import REFUSED, keel, start, started

# By docs/guide/jobs.md: whether it runs again if it had finished, and if it had failed.
KINDS = {
    "default": ([], False, False),
    "job": (["--kind", "job"], False, False),
    "named": (["--run", "jan"], False, False),
    "worker": (["--kind", "worker"], True, True),
    "safe to end": (["--safe-to-end", "on-exit"], False, True),
    "listener": (["--listen", 9000], False, True),
}
OTHER = ("--kind", "worker", "--reconciles", "--up-after", 0)


def settle(cluster):
    """Gives the payments that have been made once nothing holds the program, and it has ended."""
    acknowledge(cluster, "job")
    vm = cluster.wait_for_vm("job", lambda now: now["state"] == "exited" and not now["restarting"])
    return vm["swaps_issued"]


def go_back(cluster):
    started(cluster, "restart", "job", *OTHER, "--kill", "--")
    acknowledge(cluster, "job")
    keel(cluster, "vm", "restart", "job", "--back")


def fail_a_restart(cluster):
    """A service that exits is never up, and has no rehearsal with this option."""
    assert start(cluster, "restart", "job", "--kind", "none", "--http", 8080, "--reconciles", "--up-after", 0,
                 "--kill", "--", "exit=1").returncode == REFUSED


def fail_a_held_restart(cluster):
    """It fails only once `settle` has acknowledged the list, when no command waits for it."""
    start(cluster, "restart", "job", "--kind", "none", "--http", 8080, "--up-after", 0, "--kill",
          "--", "exit=1")
    assert cluster.vm("job")["held"]


@pytest.mark.parametrize("way", [go_back, fail_a_restart])
@pytest.mark.parametrize("code", [0, 1], ids=["finished", "failed"])
@pytest.mark.parametrize("kind", KINDS)
def test_what_runs_again_when_the_vm_returns_to_it(c, kind, code, way):  # noqa: F811
    options, *runs_again = KINDS[kind]
    start(c, "create", "job", *options, "--", "pay=alice", f"exit={code}")
    assert settle(c) == 1
    way(c)
    # A failed restart returns the VM to how it was, so only a declared worker starts.
    expected = runs_again[code] and (way is go_back or kind == "worker")
    assert settle(c) == 1 + expected


@pytest.mark.parametrize("way", [go_back, fail_a_restart, fail_a_held_restart])
def test_a_run_that_was_withdrawn_starts_only_when_it_is_brought_again(c, job, way):  # noqa: F811
    start(c, "create", "job", "--memory", 16, "--run", "first", "--", "pay=alice", "exit=1")
    assert payments(c) == 1
    start(c, "restart", "job", "--run", "second", "--", "pay=bob", "exit=0")
    assert c.vm("job")["held"]
    way(c)
    assert settle(c) == 1
    vm = c.vm("job")
    assert vm["program"]["run"] == "second" and "withdrawn" in vm["reason"]
    assert [apply(c, job("bob", run="second")) for _ in range(2)] == [(2, False)] * 2


def test_to_repeat_a_named_restart_leaves_its_run_alone(c):  # noqa: F811
    def restart(*options):
        return start(c, "restart", "job", "--run", "second", "--up-after", 0, *options, "--").returncode

    started(c, "create", "job", "--run", "first")
    assert restart("--kill") == 0
    for count, options in enumerate([["--kill"], []], 1):
        assert restart(*options) == 0
        assert c.send("job", "count") == str(count)
    restart("--kill", "--env", "V=2")  # Another release still ends it.
    assert c.vm("job")["state"] == "exited"


@pytest.mark.parametrize("change", [{}, {"env": {"V": "2"}}], ids=["alone", "with a change"])
@pytest.mark.parametrize("keys", [{"safe_to_end": "on-exit"}, {"restart": "on-failure"}, {"kind": "worker"},
                                  {"listen": ["9000"]}], ids=str)
def test_a_first_run_needs_a_name_for_the_past_one_whatever_its_kind(c, job, keys, change):  # noqa: F811
    keel(c, "apply", job(**keys), "--watch", 0)  # It fails for a declared worker that exits.
    assert payments(c) == 1
    acknowledge(c, "job")
    file = job(run="jan", **change)
    assert "`keel vm set VM --run jan`" in refused(c, file)
    c.keel("vm", "set", "job", run="jan")
    assert apply(c, file)[0] == 1
    assert apply(c, job(run="feb"))[0] == 2


def test_a_file_that_drops_its_run_can_be_taken_back(c, job):  # noqa: F811
    apply(c, job(run="jan"))
    apply(c, job(safe_to_end="on-exit"))
    refused(c, job(run="jan"))
    c.keel("vm", "set", "job", run="jan")
    assert apply(c, job(run="jan"))[0] == 1


def test_more_memory_does_not_repeat_a_finished_batch_that_listens(c, job):  # noqa: F811
    apply(c, job(listen=["9000"]))
    acknowledge(c, "job")
    assert apply(c, job(listen=["9000"], memory=32))[0] == 1
