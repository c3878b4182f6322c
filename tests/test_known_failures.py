"""Ways in which similar systems have failed that only real processes can show. keel-sim has the rest."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness import Teller, tally, wait_for
from harness.processes import children_of, cpu_ticks, state_of

MEMBERS = ["h1", "h2", "h3"]


def assert_undisturbed(cluster, first, teller):
    assert cluster.wait_until_protected("teller")["generation"] == first["generation"]
    assert not cluster.events(kind="paused")
    assert tally(cluster, teller).exactly_once()


def test_the_lease_leaders_disk_stalls(cluster):
    first = cluster.create_vm("teller")
    with Teller(cluster, "teller") as teller:
        cluster.dev("slow-disk", cluster.lease_leader(), mib_per_s=0)
        time.sleep(6)
        teller.wait_for_progress()
        cluster.dev("heal")
        time.sleep(2)
    assert_undisturbed(cluster, first, teller)


def test_the_lease_leader_changes_after_a_long_uptime(cluster):
    """Long is many times any timer: the lease, the election timeout and the period of the disk records."""
    first = cluster.create_vm("teller")
    with Teller(cluster, "teller") as teller:
        time.sleep(10)
        for fault in ("pause", "kill"):
            leader = cluster.lease_leader()
            cluster.dev(fault, leader)
            cluster.lease_leader(other_than=leader)
            time.sleep(2)
            cluster.dev("heal")
            teller.wait_for_progress(50)
    assert_undisturbed(cluster, first, teller)


def start_spinning_guest(cluster):
    """Returns its runner's pid once that uses CPU time, which shows whether the guest runs."""
    cluster.create_vm("spinner", guest="spinner", hosts=MEMBERS)
    runner = max(children_of(cluster.servers["h1"]["pid"]), key=cpu_ticks)
    start = cpu_ticks(runner)
    wait_for(lambda: cpu_ticks(runner) > start + 20, "the guest to spin")
    return runner


def wait_for_resume_elsewhere(cluster):
    return wait_for(lambda: [event for event in cluster.events(kind="resumed") if event["host"] != "h1"],
                    "a takeover")[0]


def test_the_daemon_alone_is_killed(cluster):
    runner = start_spinning_guest(cluster)
    os.kill(cluster.servers["h1"]["pid"], signal.SIGKILL)
    alive_ns, deadline = 0, time.monotonic() + 30
    while (sampled_ns := time.time_ns()) and state_of(runner):
        assert time.monotonic() < deadline, "the runner does not die"
        alive_ns = sampled_ns
    assert alive_ns < wait_for_resume_elsewhere(cluster)["time_ns"]
    cluster.dev("restart", "h1")


def test_the_daemon_alone_is_frozen(cluster):
    runner = start_spinning_guest(cluster)
    cluster.dev("pause", "h1", only_daemon=True)
    ran_ns, deadline, last = 0, time.monotonic() + 3, None
    while time.monotonic() < deadline:
        sampled_ns = time.time_ns()
        time.sleep(0.002)
        run_time = Path(f"/proc/{runner}/schedstat").read_text().split()[0]
        if run_time != last:
            ran_ns, last = sampled_ns, run_time
    assert ran_ns < wait_for_resume_elsewhere(cluster)["time_ns"]


@pytest.mark.no_stand_ins
def test_a_backup_freezes_with_its_sockets_open(cluster):
    first = cluster.create_vm("teller", hosts=["h2", "h1", "h3"])
    with Teller(cluster, "teller", via=["h2"], per_s=1000) as teller:
        cluster.dev("pause", "h1")  # Also the host that `keel` asks first.
        for _ in range(5):
            teller.wait_for_progress(40)
            assert cluster.keel("status")["vms"]["running"] == 1
        wait_for(lambda: cluster.keel("status")["hosts"]["down"] == ["h1"], "status to name the frozen host")
        cluster.dev("resume", "h1")
    assert_undisturbed(cluster, first, teller)


def test_the_bank_is_restored_to_an_earlier_state(cluster):
    cluster.create_vm("teller")
    assert cluster.send("teller", "settle early 1") == "settled 1"
    snapshot = cluster.dev("snapshot", "bank")["snapshot"]
    for number in range(2, 6):
        assert cluster.send("teller", f"settle late-{number} 1") == f"settled {number}"
    cluster.dev("kill", "bank", restore=snapshot)
    cluster.dev("restart", "bank")

    # The guest takes this request, and the VM halts on finding that its swap does not follow the bank's last.
    with pytest.raises(TimeoutError):
        cluster.send("teller", "settle after 1", timeout=2)
    reason = "the service has applied only 1 requests, but it had answered request 5"
    assert reason in cluster.wait_for_vm("teller", lambda vm: vm["state"] == "halted")["reason"]
    with pytest.raises(TimeoutError, match=f"the VM is halted: {reason}"):
        cluster.send("teller", "count", patience=5, timeout=0)
    assert [entry["number"] for entry in cluster.audit() if entry["kind"] == "applied"] == [1]


@pytest.mark.alone
@pytest.mark.network_faults
def test_every_vm_bursts_on_a_capped_link_with_a_slow_disk(bench):
    assert bench("every-vm-bursts")["failovers"] == 0


@pytest.mark.alone
@pytest.mark.network_faults
def test_a_new_replica_joins_while_the_guest_dirties_memory_faster_than_the_link(bench):
    assert bench("join-under-churn")["reprotect_s"] > 0


@pytest.mark.alone
@pytest.mark.network_faults
def test_a_primary_dies_just_after_a_burst_on_a_slow_link(bench):
    assert bench("death-after-burst")["failovers"] == 1
