"""What tells a host's backups that it is gone. How soon they act on that is for the benchmarks to say."""

import ctypes
import os
import re
import signal
import subprocess

import pytest

from harness import Teller, tally, wait_for
from harness.processes import children_of, parent_of, state_of

MEMBERS = ["h1", "h2", "h3"]
PTRACE_SEIZE = 0x4206
WAIT_ALL = 0x40000000
ENDED = "h1: its supervisor has seen it end"


def reasons(cluster):
    return {event["detail"] for event in cluster.events(kind="suspected")}


def fail_over(cluster, cause):
    """Gives the backups' reasons."""
    with Teller(cluster, "teller", via=["h2", "h3"]) as teller:
        cause()
        wait_for(lambda: cluster.events(kind="claimed", detail="failover"), "a claim")
        teller.wait_for_progress(20)
    assert tally(cluster, teller).exactly_once()
    return reasons(cluster)


def start_beating(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    wait_for(lambda: cluster.metric("h1", "keel_lease_seconds") > 0
             and cluster.metric("h1", "keel_peers_without_beats") == 0, "beats")


def test_a_steady_path_gets_a_short_lease_and_a_crash_is_silent(cluster):
    start_beating(cluster)
    wait_for(lambda: 0 < cluster.metric("h1", "keel_lease_seconds") < 1, "a short lease", timeout=120)
    found = fail_over(cluster, lambda: cluster.dev("kill", "h1"))
    assert ENDED not in found and any("silent for its lease" in reason for reason in found)


def test_a_supervisor_reports_its_daemons_death_and_ends_as_that_did(cluster):
    start_beating(cluster)
    supervisor = parent_of(cluster.servers["h1"]["pid"])
    assert ENDED in fail_over(cluster, lambda: cluster.dev("kill", "h1", only_daemon=True))
    wait_for(lambda: state_of(supervisor) is None, "the supervisor to end")
    with open(f"/proc/{supervisor}/stat") as stat:
        assert int(stat.read().split()[-1]) == signal.SIGKILL


def test_a_supervisor_says_nothing_until_it_has_seen_every_runner_end(cluster):
    """A process's end is reported to its tracer first, and to its parent only once that has looked."""
    start_beating(cluster)
    runner = children_of(cluster.servers["h1"]["pid"])[0]

    def trace_and_kill():
        assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, runner, None, None) == 0
        cluster.dev("kill", "h1", only_daemon=True)

    try:
        found = fail_over(cluster, trace_and_kill)
    finally:
        os.kill(runner, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(runner, WAIT_ALL)[1]):
            pass
    assert found and ENDED not in found


def test_a_runner_that_is_stopped_does_not_keep_its_vm(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller") as teller:
        os.kill(children_of(cluster.servers["h1"]["pid"])[0], signal.SIGSTOP)
        teller.wait_for_progress(20)
    assert tally(cluster, teller).exactly_once()
    assert [event["detail"] for event in cluster.events(kind="runner_failed")] == [
        "the runner was stopped or frozen"]


@pytest.mark.network_faults
def test_a_firewall_that_passes_only_tcp_costs_only_time(cluster):
    rule = "table ip wall { chain c { type filter hook input priority 0; meta l4proto udp drop; }; }"
    subprocess.run(["/usr/sbin/nft", rule], check=True)
    cluster.create_vm("teller", hosts=MEMBERS)
    wait_for(lambda: cluster.metric("h1", "keel_peers_without_beats") == 2, "the metric")
    assert cluster.metric("h1", "keel_lease_seconds") >= 1
    found = fail_over(cluster, lambda: cluster.dev("kill", "h1", only_daemon=True))
    lengths = [int(length) for reason in found for length in re.findall(r"(\d+) ms", reason)]
    assert found and ENDED not in found and all(length >= 1000 for length in lengths)
