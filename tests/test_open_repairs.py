"""Known issues with repairs, rebuilds and sites that are declared lost."""

import os
import signal
import time
from contextlib import suppress

import pytest

from harness import wait_for
from open_bugs import open_bug
from test_old_lease_store import rebuild
from test_damaged_disks import MEMBERS, await_pause_for_damage, destroy_log, next_count
from test_sites import outside
from test_versions import attempt

pytestmark = pytest.mark.network_faults


def await_repair(cluster, without, via, timeout=30):
    def is_repaired(vm):
        members = {replica["host"] for replica in vm["replicas"] if replica["member"]}
        return vm["protected"] and members.isdisjoint(without)
    cluster.wait_for_vm("counter", is_repaired, via, timeout)


def declare_s3_lost(cluster):
    wait_for(lambda: attempt(cluster, "site", "lost", "s3", "--accept-loss"), "s3 to be declared lost", 60)
    await_repair(cluster, without=["h3", "h6"], via=outside(cluster, "s3"))


def rebuild_beside_a_destroyed_log(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    backups = [cluster.server(host)["pid"] for host in ("h2", "h3")]

    def last_on(host):
        return cluster.get(f"/v1/hosts/{host}/report", via=[host])["replicas"][0]["last"]["number"]

    def lose_backups_a_moment_sooner():
        """Gives the confirmed count, if h1 has logged a checkpoint more before its lease ran out."""
        confirmed = int(cluster.send("counter", "count"))
        shared = last_on("h1")
        late = f"/v1/vms/counter/inbox/late/{confirmed}"
        for pid in backups:
            os.kill(pid, signal.SIGSTOP)
        with suppress(TimeoutError):
            cluster.call("PUT", late, b"count", via=["h1"], timeout=0.5)
        if last_on("h1") > shared:
            return confirmed
        for pid in backups:
            os.kill(pid, signal.SIGCONT)
        cluster.call("PUT", late, b"count")
        cluster.keel("vm", "move", "counter", to="h1")

    confirmed = wait_for(lose_backups_a_moment_sooner, "h1 to have the longest log")
    longest = last_on("h1")
    cluster.wait_for_vm("counter", lambda vm: any((one["durable"] or 0) >= longest for one in vm["replicas"]),
                        via=["h1"])
    cluster.dev("kill", *MEMBERS)
    cluster.dev("kill", "lease-store", wipe=True)
    destroy_log(cluster, "h1")
    cluster.dev("restart", "lease-store")
    cluster.dev("heal")
    wait_for(lambda: cluster.events(kind="replica_damaged", host="h1"), "h1 to read its log")
    rebuild(cluster)
    return cluster, confirmed


@open_bug("after a power cut, nothing shows that the end of a destroyed log was never committed", race=True)
@pytest.mark.no_stand_ins
def test_a_vm_with_two_sound_replicas_resumes_after_a_rebuild(start_cluster):
    cluster, confirmed = rebuild_beside_a_destroyed_log(start_cluster)
    assert next_count(cluster) in (confirmed + 1, confirmed + 2)


@pytest.mark.no_stand_ins
def test_a_rebuild_leaves_both_sound_replicas_their_votes(start_cluster):
    cluster, confirmed = rebuild_beside_a_destroyed_log(start_cluster)
    await_pause_for_damage(cluster)
    cluster.dev("kill", "h1", wipe=True)
    cluster.dev("heal")
    assert int(cluster.send("counter", "count")) in (confirmed + 1, confirmed + 2)


def test_a_site_stays_lost_when_its_daemons_hear_of_that_and_exit(start_cluster):
    cluster = start_cluster(hosts=6, sites=3)
    cluster.create_vm("counter", guest="counter")
    cluster.dev("partition", "s3")
    declare_s3_lost(cluster)
    try:
        cluster.dev("heal")
        wait_for(lambda: all(cluster.server(host)["state"] != "up" for host in ("h3", "h6")), "s3 to exit")
        time.sleep(2)  # For the others to read what they last wrote.
        assert [site["lost"] for site in cluster.keel("site", "list")["list"]] == [False, False, True]
    finally:
        cluster.dev("kill", "s3")


@pytest.mark.no_stand_ins
def test_a_repair_finds_the_one_free_host_that_the_primary_reaches(start_cluster):
    cluster = start_cluster(hosts=6, repair_after=1)
    controller = wait_for(lambda: cluster.events(kind="controller_elected"), "a controller")[-1]["host"]
    first, second, _reachable, primary, backup = [host for host in cluster.hosts if host != controller]
    cluster.create_vm("counter", guest="counter", hosts=[primary, controller, backup])
    cluster.dev("partition", primary, from_=[first, second])
    cluster.dev("kill", backup)
    await_repair(cluster, without=[backup], via=[controller], timeout=25)  # Each host is tried for 5 s.


def test_a_rebuild_keeps_the_replicas_that_replaced_a_lost_sites(start_cluster):
    cluster = start_cluster(hosts=6, sites=3)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
    cluster.dev("kill", "h3", "h6")
    declare_s3_lost(cluster)
    cluster.dev("heal", cluster.dev("kill", "lease-store", restore=snapshot, by_etcd=True)["fault"])
    wait_for(lambda: attempt(cluster, "lease-store", "rebuild", "--lost", "h3,h6"), "a rebuild")
    time.sleep(3)  # For the primary to read its new record.
    cluster.send("counter", "count")
    await_repair(cluster, without=["h3", "h6"], via=outside(cluster, "s3"), timeout=15)


@pytest.mark.no_stand_ins
def test_it_is_not_ok_to_stop_two_of_the_hosts_that_a_vm_is_moving_to(cluster):
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    cluster.dev("slow-net", "h4", mbit_s=2)
    cluster.keel("vm", "move", "counter", to="h4", no_wait=True)
    goal = cluster.wait_for_vm("counter", lambda vm: "h4" in (vm["goal"]["hosts"] or []))["goal"]
    assert not attempt(cluster, "host", "ok-to-stop", min(goal["hosts"]), "h4")
