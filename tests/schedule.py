"""Decides which tests run side by side, and in what order. conftest.py loads it.

A run with --record-durations brings durations.txt up to date for the tests that it ran.
"""

import fcntl
import os
from itertools import accumulate
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

from harness import BUILD

ON_OWN_CORES = ("alone", "apart", "timed")

# Only how well the workers are used depends on these.
LONG_S = 20
USUAL_S = 4
RUN_S = 60
LEAD = 1.5
FILE = Path(__file__).with_name("durations.txt")
DURATIONS = {name: int(s) for s, name in (line.split(maxsplit=1) for line in FILE.read_text().splitlines())}


def seconds(nodeid):
    return DURATIONS.get(nodeid, USUAL_S)


def is_alone(item):
    return item.get_closest_marker("alone") is not None


def part_of(item):
    return next((mark for mark in ON_OWN_CORES if item.get_closest_marker(mark)), "together")


def fills_the_disk(item):
    return is_alone(item) and item.get_closest_marker("alone").kwargs.get("disk", False)


def take_own_cores(lane, lanes):
    cpus = sorted(os.sched_getaffinity(0))
    share = len(cpus) // lanes
    os.sched_setaffinity(0, cpus[lane % lanes * share:][:share])


class ByTime(LoadScheduling):
    """Hands tests out by the time that they take. By number, one worker would get all the longest."""

    def schedule(self):
        super().schedule()
        for node in self.nodes:  # A worker begins a test only once it knows the next.
            self.check_schedule(node)

    def _send_tests(self, node, num):
        if self.pending and len(self.node2pending[node]) < 2:
            chosen = self.next_for(node)
            self.pending.sort(key=lambda test: (test not in chosen, test))
            super()._send_tests(node, len(chosen))

    def next_for(self, node):
        long = sorted(filter(self.is_long, self.pending))
        short = sorted(set(self.pending).difference(long))
        left = sum(map(self.seconds, self.pending))
        # Long tests use the most cores, so only enough workers take them that they end well before the rest.
        wanted = len(self.nodes) * LEAD * sum(map(self.seconds, long)) / left
        busy = sum(any(map(self.is_long, self.node2pending[other])) for other in self.nodes if other != node)
        if busy < wanted or not short:
            return long[:1]
        # Short tests go in runs, which share their file's fixtures. The runs shrink towards the end.
        room = min(RUN_S, left / len(self.nodes) / 4)
        return short[:max(1, sum(used <= room for used in accumulate(map(self.seconds, short))))]

    def seconds(self, test):
        return seconds(self.collection[test])

    def is_long(self, test):
        return self.seconds(test) >= LONG_S


class Recorder:
    def pytest_runtest_logreport(self, report):
        if report.when == "call":
            DURATIONS[report.nodeid] = round(report.duration)

    def pytest_sessionfinish(self):
        FILE.write_text("".join(f"{s} {name}\n" for name, s in sorted(DURATIONS.items()) if s >= LONG_S))


def pytest_addoption(parser):
    parser.addoption("--part", choices=["together", *ON_OWN_CORES],
                     help="only the tests with that mark, on cores of their own, or those with none")
    parser.addoption("--record-durations", action="store_true", help="rewrites tests/durations.txt")


def pytest_configure(config):
    config.addinivalue_line(
        "markers", "alone(disk=False): can saturate its cores, so shares them with no test; or the disk too")
    config.addinivalue_line("markers", "timed: has a limit of a few seconds, so gets cores of its own")
    config.addinivalue_line("markers", "apart: likewise, and keeps its files on a real disk")
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("part") in ON_OWN_CORES:
        take_own_cores(int(worker["workerid"].removeprefix("gw")), worker["workercount"])
    if not worker and config.getoption("record_durations"):
        config.pluginmanager.register(Recorder())


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    return ByTime(config, log) if config.getoption("dist") == "load" else None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if part := config.getoption("part"):
        items[:] = [item for item in items if part_of(item) == part]
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: -seconds(item.nodeid))
    items.sort(key=lambda item: (is_alone(item), fills_the_disk(item)))


def pytest_sessionfinish(session):
    """A choice of tests may leave one part empty. scripts/test fails if all are."""
    if session.config.getoption("part") and session.exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
        session.exitstatus = pytest.ExitCode.OK


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    """Workers are separate processes, so they take turns through a file lock."""
    has_a_lane = item.config.getoption("part") == "alone"
    exclusive = fills_the_disk(item) if has_a_lane else is_alone(item)
    with open(BUILD / "tests.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH)
        yield
