"""What a guest's clocks make of a time in which it could not run."""

import shutil
import time
from contextlib import contextmanager, nullcontext

import pytest

from harness import wait_for
from test_files import console
from test_languages import SOURCES, output
from test_processes import add_gunicorn
from test_waiting_work import stalled_bank


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("overseer") / "root"
    add_gunicorn(folder)
    shutil.copy(SOURCES / "overseer.py", folder)
    return folder


@contextmanager
def stop(c):
    c.keel("vm", "stop", "vm")
    yield
    c.keel("vm", "start", "vm")


@contextmanager
def pause(c):
    """The guest stays in its runner, and only its lease runs out."""
    others = [host for host in ("h1", "h2", "h3") if host != c.vm("vm")["primary"]]
    for name in ("lease-store", *others):
        c.dev("pause", name)
    yield
    c.dev("heal")


@contextmanager
def crash(c):
    """A backup dies with the primary, so the VM is paused."""
    primary = c.vm("vm")["primary"]
    hosts = primary, next(host for host in c.hosts if host != primary)
    c.dev("kill", *hosts)
    yield
    c.dev("restart", *hosts)


def transfer_across(standstill, c, root, *arguments):
    with stalled_bank(c):
        c.keel("vm", "create", "vm", "--root", root, "--memory", 128, "--http", 8080, "--up-after", 0,
               "--program", "/usr/bin/python3", "--", "/overseer.py", *arguments)
        c.wait_for_vm("vm", lambda vm: vm["swaps_issued"] == 1)
        with standstill(c):
            time.sleep(10)
    wait_for(lambda: "has ended" in console(c, "vm"), "the worker's end", 60)
    return console(c, "vm")


@pytest.mark.parametrize("longest_sleep", [0.1, 60])
@pytest.mark.parametrize("standstill", [stop, pause])
def test_a_supervisor_does_not_kill_its_worker_for_one(start_cluster, root, standstill, longest_sleep):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    assert "credited" in transfer_across(standstill, c, root, "monotonic", longest_sleep)


def test_nor_does_one_that_slept_as_its_primary_crashed(start_cluster, root):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    assert "credited" in transfer_across(crash, c, root, "monotonic", 60)


@pytest.mark.parametrize("standstill", [stop, nullcontext])
def test_one_that_goes_by_the_wall_clock_does_as_it_would_for_a_silent_bank(steady_cluster, root, standstill):
    said = transfer_across(standstill, steady_cluster, root, "time", 0.1)
    assert said.splitlines() == ["the timeout is over, so it is killed", "the worker has ended"]


@pytest.mark.parametrize("ways", [
    ["sleep"], ["wall-sleep"], ["boot-sleep"],
    ["sleep", "timer", "wall-sleep", "wall-timer", "wall-futex", "boot-sleep", "boot-timer"]], ids="+".join)
def test_only_the_monotonic_clock_leaves_one_out(steady_cluster, tmp_path, ways):
    c = steady_cluster
    output("cc", "-O2", "-static", "-pthread", "-o", tmp_path / "alarms", SOURCES / "alarms.c")
    c.keel("vm", "create", "vm", "--program", tmp_path / "alarms", "--memory", 128, "--up-after", 0, "--",
           *ways)
    wait_for(lambda: console(c, "vm").count("begun") == len(ways), "the waits")
    with stop(c):
        time.sleep(7)
    wait_for(lambda: console(c, "vm").count("ended") == len(ways), "their ends")
    ends = [line.split()[1:] for line in console(c, "vm").splitlines() if line.startswith("ended")]
    assert {way: int(monotonic) >= 6000 for way, monotonic, _ in ends} == {
        way: "-" not in way for way in ways}
    assert all(int(boot) - int(monotonic) >= 6990 for _, monotonic, boot in ends)


def test_a_failover_leaves_out_none_of_the_sleep_before_it(cluster, tmp_path):
    output("cc", "-O2", "-static", "-pthread", "-o", tmp_path / "alarms", SOURCES / "alarms.c")
    cluster.keel("vm", "create", "vm", "--program", tmp_path / "alarms", "--up-after", 0, "--", "sleep")
    primary = cluster.wait_for_vm("vm", lambda vm: vm["protected"])["primary"]
    wait_for(lambda: "begun" in console(cluster, "vm"), "the sleep")
    time.sleep(4)
    killed = time.monotonic()
    cluster.dev("kill", primary)
    cluster.wait_for_vm("vm", lambda vm: vm["primary"] != primary and vm["state"] == "running")
    outage = time.monotonic() - killed
    wait_for(lambda: "ended" in console(cluster, "vm"), "its end")
    monotonic, boot = map(int, console(cluster, "vm").split()[-2:])
    assert (boot - monotonic) / 1000 < outage
