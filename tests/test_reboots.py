"""After these faults every VM resumes by itself. workloads/reboots.toml holds them to 3 s."""

import time

import pytest

from harness.load import Load

pytestmark = pytest.mark.network_faults


def test_any_single_crash(cluster):
    with Load.start(cluster) as load:
        for server in ("h1", "h2", "h3", "r1", cluster.lease_leader()):
            load.wait_until_protected()
            cluster.dev("kill", server)
            load.wait_for_progress()
            cluster.dev("heal")


def test_a_reboot_of_every_host(cluster):
    with Load.start(cluster) as load:
        for _ in range(2):
            cluster.dev("reboot", *cluster.hosts)
            load.wait_for_progress()


@pytest.mark.parametrize("away", ["h1", "h3"])
@pytest.mark.no_stand_ins
def test_a_second_member_reboots_while_a_first_is_away(cluster, away):
    with Load.start(cluster) as load:
        cluster.dev("kill", away)
        load.wait_for_progress()
        time.sleep(3)
        others = [host for host in ("h1", "h2", "h3") if host != away]
        for hosts in (others[:1], others[1:], others):
            cluster.dev("reboot", *hosts)
            load.wait_for_progress(20)
        cluster.dev("heal")


@pytest.mark.parametrize("emptied, rebooted", [("h1", "h2"), ("h2", "h1"), ("h2", "h3")])
def test_one_disk_is_emptied_as_another_host_reboots(cluster, emptied, rebooted):
    with Load.start(cluster):
        cluster.dev("kill", emptied, rebooted)
        cluster.dev("kill", emptied, wipe=True)
        cluster.dev("heal")


@pytest.mark.parametrize("killed", [["h2"], ["h2", "h3"]], ids=" ".join)
def test_daemons_that_are_killed_as_the_primary_crashes_still_vote(cluster, killed):
    with Load.start(cluster) as load:
        cluster.dev("kill", "h1")
        cluster.dev("restart", *killed)
        load.wait_for_progress()
        cluster.dev("heal")
