"""What stops and what goes on when replicas, the lease store or everything is lost."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness import CommandFailed, Teller, tally, wait_for

MEMBERS = ["h1", "h2", "h3"]
FAULTS = ["kill", "pause", pytest.param("partition", marks=pytest.mark.network_faults)]
# Output that waited for a silent backup would wait for as long as it takes to notice the silence.
SILENCE_S = 0.7


def failovers(cluster):
    return cluster.events(kind="claimed", detail="failover")


def applied(cluster):
    return sum(entry["kind"] == "applied" for entry in cluster.audit())


@pytest.mark.timed
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.no_stand_ins
def test_a_primary_without_a_majority_pauses_says_why_and_resumes(cluster, fault):
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h1"]) as teller:
        lost = [cluster.dev(fault, host)["fault"] for host in ("h2", "h3")]
        cluster.wait_for_vm("teller", lambda vm: vm["state"] == "paused", via=["h1"])
        shown = cluster.keel("vm", "show", "teller")
        assert shown["state"] == "paused" and "majority" in shown["reason"]

        before = applied(cluster)
        time.sleep(3)
        assert applied(cluster) == before

        returned_ns = time.time_ns()
        cluster.dev("heal", lost[0])
        assert teller.outage_s(returned_ns) < 3
    assert tally(cluster, teller).exactly_once()


@pytest.mark.network_faults
@pytest.mark.no_stand_ins
def test_a_vm_is_shown_although_the_first_hosts_that_are_asked_are_cut_off(start_cluster):
    cluster = start_cluster(hosts=7, racks=7)
    cluster.create_vm("teller", hosts=MEMBERS)
    for host in ("h5", "h6", "h7"):
        cluster.wait_for_vm("teller", lambda vm: vm["state"] == "running", via=[host])
        cluster.dev("partition", host)
    for host in ("h5", "h6", "h7"):
        cluster.wait_for_vm("teller", lambda vm: vm["state"] == "unknown", via=[host])
    # Each command orders the hosts by chance, and one in seven begins with two that are cut off.
    with ThreadPoolExecutor(10) as pool:
        states = set(pool.map(lambda _: cluster.keel("vm", "show", "teller")["state"], range(30)))
    assert "running" in states and "unknown" not in states


@pytest.mark.network_faults
@pytest.mark.no_stand_ins
def test_a_deleted_vm_that_runs_beyond_a_cut_hides_no_paused_one(start_cluster):
    cluster = start_cluster(hosts=5, racks=5)
    cluster.create_vm("old", hosts=MEMBERS)
    cluster.create_vm("teller", hosts=["h4", "h5", "h1"])
    cluster.dev("partition", "h1", "h2", from_=["h3", "h4", "h5", "lease-store"])
    cluster.dev("kill", "h4")
    cluster.wait_for_vm("teller", lambda vm: vm["state"] == "unknown", via=["h5"])
    cluster.call("DELETE", "/v1/vms/old?accept_loss=true", via=["h5"], patience=30).check()

    def from_a_host_that_has_the_lease_store():
        with suppress(CommandFailed):
            return cluster.keel("status")

    counts = wait_for(from_a_host_that_has_the_lease_store, "a status", timeout=120)["vms"]
    assert (counts["running"], counts["paused"], counts["unknown"]) == (0, 0, 1)


@pytest.mark.network_faults
def test_a_vm_that_runs_beyond_a_cut_is_not_called_paused(start_cluster):
    cluster = start_cluster(hosts=5)
    cluster.create_vm("teller", hosts=MEMBERS)
    for host in ("h1", "h2"):
        cluster.dev("partition", host, from_=["h3", "h4", "h5"])
    end = time.monotonic() + 10
    while time.monotonic() < end:
        states = [vm["state"] for vm in cluster.get("/v1/vms", via=["h4"], patience=10)["vms"]]
        cluster.send("teller", "count", via=["h1"])
        assert states != ["paused"]
        time.sleep(0.5)


def test_a_vm_with_two_silent_hosts_is_called_paused_once_they_are_declared_lost(start_cluster, tmp_path):
    cluster = start_cluster(hosts=5, racks=5, stand_ins=False)
    cluster.create_vm("teller", hosts=MEMBERS)
    cluster.dev("kill", "h1", "h2")
    shown = cluster.wait_for_vm("teller", lambda vm: "no majority" in vm["reason"], via=["h4"])
    assert shown["state"] == "unknown"
    cluster.keel("vm", "export", "teller", tmp_path / "export", host="h3")
    cluster.keel("host", "lost", "h1", "h2", accept_loss=True)
    cluster.wait_for_vm("teller", lambda vm: vm["state"] == "paused", via=["h4"])
    wait_for(lambda: cluster.get("/v1/status", ["h4"])["vms"]["paused"] == 1, "the status to agree")


@pytest.mark.timed
def test_a_lone_backup_waits_for_a_majority(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h3"]) as teller:
        # A reboot would leave h2 suspect, and no part of a majority: see test_old_disks.py.
        cluster.dev("pause", "h1", "h2")
        cluster.dev("kill", "h1")
        cluster.dev("kill", "h2", only_daemon=True)
        time.sleep(3)
        shown = cluster.keel("vm", "show", "teller")
        assert shown["state"] == "unknown" and "majority" in shown["reason"]
        assert not failovers(cluster)

        returned_ns = time.time_ns()
        cluster.dev("restart", "h2")
        assert teller.outage_s(returned_ns) < 3
    assert tally(cluster, teller).exactly_once()


@pytest.mark.timed
def test_without_the_lease_store_vms_go_on_and_nothing_fails_over(cluster):
    cluster.create_vm("spared", hosts=["h2", "h3", "h4"])
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "spared", via=["h2"]) as spared, Teller(cluster, "teller", via=["h2"]) as teller:
        store = cluster.dev("kill", *cluster.lease_members)
        teller.wait_for_progress(100)
        cluster.dev("kill", "h1")
        time.sleep(4)
        assert not failovers(cluster)
        assert cluster.vm("teller", via=["h2"])["state"] == "paused"
        assert spared.longest_wait_s(store["time_ns"]) < SILENCE_S

        cluster.dev("restart", *cluster.lease_members)
        assert teller.outage_s(time.time_ns()) < 3
    assert [event["vm"] for event in failovers(cluster)] == ["teller"]
    assert tally(cluster, spared, teller).exactly_once()


@pytest.mark.timed
@pytest.mark.parametrize("fault", [
    ["kill", "h2"],
    *(pytest.param(cut, marks=pytest.mark.network_faults) for cut in (
        ["partition", "h2", "--from", "h1"],
        ["partition", "h2", "--from", "h1", "--one-way"],
        ["partition", "h1", "--from", "h2", "--one-way"])),
], ids=" ".join)
@pytest.mark.no_stand_ins
def test_losing_one_backup_stalls_no_output_and_causes_no_failover(cluster, fault):
    first = cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h1"], patience=5) as teller:
        fault_ns = cluster.dev(*fault)["time_ns"]
        time.sleep(4)
        assert not cluster.vm("teller", via=["h1"])["protected"]
        cluster.dev("heal")
        vm = cluster.wait_until_protected("teller", via=["h1"])
        teller.wait_for_progress()
    assert teller.longest_wait_s(fault_ns) < SILENCE_S
    assert vm["generation"] == first["generation"]
    assert tally(cluster, teller).exactly_once()


def test_a_cluster_killed_all_at_once_restarts_at_its_last_commits(cluster):
    names = ["cash", "bonds", "equities"]
    for name in names:
        cluster.create_vm(name)
    with Teller(cluster, names[0], per_s=1000) as a, Teller(cluster, names[1], per_s=1000) as b, \
            Teller(cluster, names[2]) as c:
        for _ in range(3):
            cluster.dev("reboot", *cluster.servers)
            for teller in (a, b, c):
                teller.wait_for_progress(20)
    assert tally(cluster, a, b, c).exactly_once()
    for teller in (a, b, c):
        assert cluster.send(teller.vm, "count") == f"settled {teller.sent} refused 0"
