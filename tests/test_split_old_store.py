"""A lease store that is put back while some hosts are cut off, and still running."""

import time
from contextlib import suppress

import pytest

from harness import CommandFailed, Teller, tally, wait_for
from harness.load import VMS, Load

pytestmark = pytest.mark.network_faults
# Several times what a takeover needs, if one were going to happen.
WATCH_S = 5


def rebuild(cluster, **options):
    def rebuilt():
        with suppress(CommandFailed):
            return cluster.keel("lease-store", "rebuild", **options)
    wait_for(rebuilt, "a rebuild")


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.no_stand_ins
def test_two_members_that_never_learnt_of_their_replacement_resume_nothing(start_cluster, restarted):
    cluster = start_cluster(hosts=5, lease_members=3, repair_after=1)
    stale, current = ["h2", "h3"], ["h1", "h4", "h5"]
    with Load.start(cluster, current, stale) as load:
        time.sleep(2)  # So that the copy has all that these hosts have written.
        cluster.dev("partition", *stale, from_="lease-store")
        snapshot = cluster.dev("snapshot", "lease-store")["snapshot"]
        for host in stale:
            cluster.dev("partition", host, from_=[*current, *(one for one in stale if one != host)])
            for name in VMS:
                cluster.wait_for_vm(
                    name, lambda vm: vm["protected"] and host not in str(vm["replicas"]), ["h1"])
        load.wait_for_progress(20, load.entering_at(0))

        cuts = [one["fault"] for one in cluster.dev("status")["faults"]]
        cluster.dev("partition", *current, from_=[*stale, "lease-store"])
        since_ns = cluster.dev("kill", "lease-store", restore=snapshot)["time_ns"]
        cluster.dev("heal", *cuts)
        if restarted:
            cluster.dev("restart", *stale)  # Only the daemons, so they forget records and are not suspect.
        cluster.dev("restart", "lease-store")
        time.sleep(WATCH_S)
        load.check_no_count_repeats()
        assert not [one for one in cluster.events(kind="resumed") if one["time_ns"] > since_ns]

        cluster.dev("heal")
        rebuild(cluster)


@pytest.mark.parametrize("reaches_the_store", [False, True])
@pytest.mark.no_stand_ins
def test_a_cut_off_hosts_old_record_leaves_a_namesake_running(cluster, reaches_the_store):
    cluster.create_vm("vm", hosts=["h1", "h2", "h3"])
    cluster.dev("delete-records")
    rebuild(cluster, start_found=True)  # Its generation leaps.
    cluster.wait_until_protected("vm")
    cluster.keel("vm", "move", "vm", to="h1")
    cluster.wait_until_protected("vm")
    cluster.dev("partition", "h1", from_="lease-store")
    cut = cluster.dev("partition", "h1", from_=["h2", "h3", "h4"])["fault"]
    assert cluster.call("DELETE", "/v1/vms/vm?accept_loss=true", via=["h2"], patience=20).status < 300
    wait_for(lambda: len(cluster.events(kind="replica_removed")) == 2, "the deletion")
    for host in ("h2", "h3", "h4"):
        cluster.dev("restart", host)
    cluster.dev("delete-records")
    wait_for(lambda: cluster.call(
        "POST", "/v1/lease-store/rebuild?lost=h1", via=["h2"], patience=20).status == 200, "a rebuild")
    cluster.hosts.remove("h1")
    new = cluster.create_vm("vm", hosts=["h2", "h3", "h4"])
    with Teller(cluster, "vm", via=["h2", "h3", "h4"]) as teller:
        teller.wait_for_progress()
        cluster.dev("heal", *([] if reaches_the_store else [cut]))
        time.sleep(WATCH_S)
        assert not cluster.events(kind="deposed", vm_id=new["id"])
        teller.wait_for_progress()
        cluster.dev("kill", "h2")
        teller.wait_for_progress()
        cluster.dev("heal")
    assert tally(cluster, teller).exactly_once()
