"""A spare host stands in for a backup that is silent or stalled."""

import time

import pytest

from harness import Teller, tally, wait_for

MEMBERS = ["h1", "h2", "h3"]


def wait_for_members(cluster, wanted, via):
    def has_them(vm):
        return vm["protected"] and {one["host"] for one in vm["replicas"] if one["member"]} == set(wanted)
    return cluster.wait_for_vm("teller", has_them, via=via)


def test_a_backup_that_returns_gets_its_seat_back_and_the_stand_in_is_deleted(start_cluster):
    cluster = start_cluster(stand_ins=True, repair_after=600)
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h1"]) as teller:
        cluster.dev("kill", "h3")
        assert set(wait_for_members(cluster, ["h1", "h2", "h4"], ["h1"])["goal"]["hosts"]) == set(MEMBERS)
        cluster.dev("restart", "h3")
        wait_for_members(cluster, MEMBERS, ["h1"])
        cluster.wait_for_vm("teller", lambda _: cluster.events(kind="replica_removed", host="h4"), via=["h1"])
    assert tally(cluster, teller).exactly_once()


@pytest.mark.timed
def test_a_vm_outlives_its_primary_while_a_backups_disk_is_stalled(start_cluster):
    cluster = start_cluster(stand_ins=True, repair_after=600)
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h2"]) as teller:
        stall = cluster.dev("slow-disk", "h3", mib_per_s=0)
        wait_for_members(cluster, ["h1", "h2", "h4"], ["h2"])
        killed_ns = time.time_ns()
        cluster.dev("kill", "h1")
        assert teller.outage_s(killed_ns) < 3
        cluster.dev("heal", stall["fault"])
    assert tally(cluster, teller).exactly_once()


def test_a_stand_in_stays_for_good_after_the_grace_period_with_no_second_copy(start_cluster):
    cluster = start_cluster(stand_ins=True, repair_after=5)
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h1"]) as teller:
        cluster.dev("kill", "h3")
        cluster.wait_for_vm("teller", lambda vm: vm["protected"] and "h4" in vm["goal"]["hosts"], via=["h1"])
    assert len(cluster.events(kind="replica_created", host="h4")) == 1
    assert tally(cluster, teller).exactly_once()


def test_a_vm_moves_from_a_returned_backup_to_its_stand_in(start_cluster):
    cluster = start_cluster(stand_ins=True)
    cluster.create_vm("vm", guest="tenant", memory_mib=64, hosts=["h1", "h2", "h3"])
    cluster.send("vm", "fill 40")
    cluster.dev("kill", "h3")
    wait_for(lambda: cluster.events(kind="member_back") or len(cluster.events(kind="members_changed")) > 1,
             "the stand-in")
    cluster.wait_until_protected("vm")
    cluster.dev("restart", "h3")
    for host in ("h3", "h4"):
        cluster.keel("vm", "move", "vm", to=host)
