"""Moves, drains and restarts of hosts, under load, through the keel command."""

import os
import signal

import pytest

from harness import CommandFailed, Teller, tally, wait_for

MEMBERS = ["h1", "h2", "h3"]


def members(vm):
    return {replica["host"] for replica in vm["replicas"] if replica["member"]}


def no_failover(cluster):
    return not cluster.events(kind="claimed", detail="failover")


def test_a_vm_moves_to_a_backup_and_to_a_stranger(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller") as teller:
        assert cluster.keel("vm", "move", "teller")["primary"] in ("h2", "h3")
        assert not cluster.events(kind="copy_started", generation=2)
        teller.wait_for_progress()
        for _ in range(2):
            assert cluster.keel("vm", "move", "teller", to="h4")["primary"] == "h4"
        teller.wait_for_progress()
    assert "h4" in members(cluster.wait_until_protected("teller"))
    assert tally(cluster, teller).exactly_once() and no_failover(cluster)


def test_a_move_can_be_cancelled_while_it_copies(cluster):
    cluster.create_vm("big", guest="probe", memory_mib=128, hosts=MEMBERS)
    cluster.send("big", "scribble 0 25000 1 4096 1", patience=30)
    cluster.wait_until_protected("big")
    fault = cluster.dev("slow-disk", "h4", mib_per_s=2)["fault"]
    assert cluster.keel("vm", "move", "big", to="h4", no_wait=True)["goal"]["primary"] == "h4"
    cluster.wait_for_vm("big", lambda vm: any(replica["state"] == "copying" for replica in vm["replicas"]))
    cluster.keel("vm", "move", "big", cancel=True)
    cluster.dev("heal", fault)
    vm = cluster.wait_for_vm("big", lambda vm: len(vm["replicas"]) == 3)
    assert (vm["primary"], members(vm)) == ("h1", set(MEMBERS))
    wait_for(lambda: not cluster.get("/v1/hosts/h4/report")["replicas"], "the copy to be deleted")


def test_a_host_is_drained_and_removed(cluster):
    def h1():
        return next((host for host in cluster.keel("host", "list")["hosts"] if host["name"] == "h1"), None)

    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller", via=["h2"]) as teller:
        assert cluster.keel("host", "cordon", "h1")["mode"] == "cordoned"
        assert "h1" not in members(cluster.create_vm("later"))
        assert cluster.keel("host", "ok-to-stop", "h1")["ok"]
        for refused in (["ok-to-stop", "h1", "h2"], ["remove", "h1"]):
            with pytest.raises(CommandFailed) as raised:
                cluster.keel("host", *refused)
            assert raised.value.code == 3

        cluster.keel("host", "drain", "h1")
        assert (h1()["mode"], h1()["primaries"], h1()["replicas"]) == ("draining", 0, 1)
        assert cluster.keel("host", "uncordon", "h1")["mode"] == "active"
        cluster.keel("host", "drain", "h1", replicas=True)
        assert members(cluster.wait_until_protected("teller")) == {"h2", "h3", "h4"}
        cluster.dev("kill", "h1")
        cluster.keel("host", "remove", "h1")
        assert h1() is None
        teller.wait_for_progress()
    assert tally(cluster, teller).exactly_once() and no_failover(cluster)


def test_sigterm_hands_over_so_a_rolling_restart_causes_no_failover(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller") as teller:
        for host in cluster.hosts:
            os.kill(cluster.server(host)["pid"], signal.SIGTERM)
            wait_for(lambda: cluster.server(host)["state"] == "exited", f"{host} to exit")
            teller.wait_for_progress()
            cluster.dev("restart", host)
            cluster.get("/readyz", via=[host])
            cluster.wait_until_protected("teller")
    assert cluster.events(kind="claimed", detail="handover")
    assert tally(cluster, teller).exactly_once() and no_failover(cluster)


def test_a_fleet_large_enough_for_relays_shows_exactly_who_is_down(start_cluster):
    cluster = start_cluster(hosts=20, racks=4, lease_members=1)
    wait_for(lambda: cluster.keel("status")["hosts"]["up"] == 20, "every host")
    cluster.dev("pause", "h1", "h10")  # The first relay, and a host that it asks.
    wait_for(lambda: cluster.keel("status")["hosts"]["down"] == ["h1", "h10"], "the others to be up")


def test_a_backup_that_restarts_without_the_lease_store_finds_its_primary(cluster):
    cluster.create_vm("teller", hosts=MEMBERS)
    cluster.dev("kill", *cluster.lease_members, "h2")
    cluster.dev("restart", "h2")
    wait_for(lambda: len(cluster.get("/v1/hosts", via=["h2"])["hosts"]) >= 3, "h2 to know its peers")
    assert cluster.get("/v1/hosts/h1/report", via=["h2"])["vms"][0]["state"] == "running"
