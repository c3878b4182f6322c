"""`keel dev`, and that each fault it injects really takes effect on real servers."""

import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BUILD, Cluster, CommandFailed, keel, wait_for
from harness.processes import children_of, parent_of, state_of


def every_pid(status):
    daemons = [server["pid"] for server in status["servers"]]
    supervisors = [parent_of(server["pid"]) for server in status["servers"] if server["kind"] == "host"]
    return daemons + supervisors + [child for daemon in daemons for child in children_of(daemon)]


def connect(cluster, name):
    host, port = cluster.servers[name]["address"].split(":")
    socket.create_connection((host, int(port)), timeout=1).close()


def test_down_leaves_nothing_running_and_up_brings_the_data_back(tmp_path):
    directory = tmp_path / "a folder's long name" / ("x" * 120)
    try:
        cluster = Cluster(directory, keel("dev", "up", dir=directory, hosts=3))
        cluster.create_vm("teller")
        assert cluster.send("teller", "settle a 1") == "settled 1"
        pids = every_pid(cluster.dev("status"))
        cluster.dev("pause", "h1")
        assert cluster.dev("down")["was_running"]
        wait_for(lambda: not any(map(state_of, pids)), "every process to end", timeout=5)

        cluster.dev("up")
        assert cluster.send("teller", "count") == "settled 1 refused 0"
    finally:
        (directory / "mine").write_text("not the cluster's")
        keel("dev", "down", dir=directory, delete=True)
    assert os.listdir(directory) == ["mine"]


def test_killing_the_supervisor_leaves_nothing_running(tmp_path):
    with Cluster.start(tmp_path, hosts=3) as cluster:
        cluster.create_vm("teller")
        pids = every_pid(cluster.dev("status"))
        cluster.dev("pause", "r1", "r2")
        os.kill(parent_of(cluster.servers["bank"]["pid"]), signal.SIGKILL)
        wait_for(lambda: not any(map(state_of, pids)), "every process to end", timeout=5)
    keel("dev", "down", dir=tmp_path, delete=True)


@pytest.mark.network_faults
def test_clusters_share_the_machines_network_and_leave_it_alone(tmp_path):
    """A device that is up makes this network look like a machine's own."""
    script = """
        set -e; PATH=$PATH:/usr/sbin
        ip link add eth0 up type veth
        trap 'keel dev --dir a down --delete; keel dev --dir b down --delete' EXIT
        for dir in a b; do keel dev --dir $dir up --hosts 3; done
        keel dev --dir a kill r1
        # r1 may have held etcd's leader, and until the next is elected there is no quorum.
        timeout 10 sh -c 'until keel --profile a/profile.toml status; do sleep 0.1; done'
        keel --profile b/profile.toml status
        if keel dev --dir b partition h1; then exit 1; fi
        test -z "$(nft list ruleset)"
    """
    done = subprocess.run(["keel", "dev", "isolate", "--", "sh", "-c", script], cwd=tmp_path, text=True,
                          capture_output=True, env=os.environ | {"PATH": f"{BUILD}/bin:{os.environ['PATH']}"})
    assert done.returncode == 0, done.stderr
    assert "network faults need" in done.stderr


@pytest.mark.parametrize("arguments, message", [
    (["kill", "h9"], "no server or rack named h9"),
    (["kill", "h1", "--restore", "7"], "snapshot 7 has no disk of h1"),
    (["kill", "h1", "--only-daemon", "--wipe"], "keeps its disk"),
    (["kill", "lease-store", "--by-etcd"], "needs a snapshot"),
    (["clone", "lease1", "--wipe"], "lease1 is no host"),
    (["clone", "h1", "--wipe", "--beside", "h9"], "no server named h9"),
    (["slow-net", "h1", "--loss", "2"], "share from 0 to 1"),
    (["heal", "99"], "no fault 99"),
    (["up"], "a cluster is running"),
])
def test_a_bad_request_is_refused_and_changes_nothing(steady_cluster, arguments, message):
    before = steady_cluster.dev("status")["servers"]
    with pytest.raises(CommandFailed, match=message):
        steady_cluster.dev(*arguments)
    assert steady_cluster.dev("status")["servers"] == before


@pytest.mark.network_faults
def test_a_rack_dies_silently_and_returns_server_by_server(start_cluster):
    cluster = start_cluster(hosts=6, racks=3)
    pids = [cluster.servers[name]["pid"] for name in ("h1", "h4", "lease1")]
    assert cluster.dev("kill", "r1")["targets"] == ["h1", "h4", "lease1"]
    wait_for(lambda: not any(map(state_of, pids)), "the rack to die")
    cluster.dev("restart", "h4")
    connect(cluster, "h4")
    for name in ("h1", "lease1"):
        with pytest.raises(TimeoutError):
            connect(cluster, name)
    cluster.dev("restart", "h1", "lease1")
    assert cluster.dev("status")["faults"] == []


def test_overlapping_pauses_end_one_by_one(cluster):
    host = cluster.create_vm("teller")["primary"]
    daemon = cluster.servers[host]["pid"]
    runners = children_of(daemon)
    assert runners

    whole = cluster.dev("pause", host)["fault"]
    alone = cluster.dev("pause", host, only_daemon=True)["fault"]
    wait_for(lambda: {state_of(pid) for pid in [daemon, *runners]} == {"T"}, "the host to freeze")
    connect(cluster, host)
    cluster.dev("heal", whole)
    assert state_of(daemon) == "T" and "T" not in map(state_of, runners)
    cluster.dev("heal", alone)
    assert state_of(daemon) != "T"


def test_a_host_paused_during_its_crash_stays_down_for_the_pause(cluster):
    crash = cluster.dev("kill", "h1")["fault"]
    pause = cluster.dev("pause", "h1")["fault"]
    cluster.dev("heal", crash)
    assert cluster.server("h1")["state"] == "crashed"
    cluster.dev("heal", pause)
    assert cluster.server("h1")["state"] == "up"


def test_a_disk_is_restored_and_wiped(cluster):
    marker = Path(cluster.servers["h1"]["data"]) / "marker"
    marker.write_text("old")
    snapshot = cluster.dev("snapshot", "h1")["snapshot"]
    marker.write_text("new")
    cluster.dev("kill", "h1", restore=snapshot)
    cluster.dev("restart", "h1")
    assert marker.read_text() == "old"
    cluster.dev("kill", "h1", wipe=True)
    cluster.dev("restart", "h1")
    assert not marker.exists()


def test_a_wiped_lease_member_rejoins_and_votes(cluster):
    cluster.dev("kill", "lease1", wipe=True)
    cluster.lease_leader()
    cluster.dev("restart", "lease1")
    cluster.dev("kill", "lease2")
    cluster.lease_leader()
    assert cluster.create_vm("teller")["state"] == "running"


@pytest.mark.parametrize("command", [["heal"], ["restart", "lease1"]])
def test_a_wiped_lease_member_rejoins_although_the_members_change_as_it_starts(
        start_cluster, tmp_path, monkeypatch, command):
    """As they do when two rejoin at once."""
    (etcd := tmp_path / "bin/etcd").parent.mkdir()
    hold, added = tmp_path / "hold", tmp_path / "added"
    etcd.write_text(f"#!/bin/sh\nwhile [ -e {hold} ]; do touch {added}; sleep 0.05; done\n"
                    f'exec {shutil.which("etcd")} "$@"\n')
    etcd.chmod(0o755)
    monkeypatch.setenv("PATH", str(etcd.parent), prepend=":")
    cluster = start_cluster(hosts=5, racks=5, lease_members=5)

    def etcdctl(member, *words):
        return subprocess.run(
            ["etcdctl", f"--endpoints=https://{cluster.servers[member]['address']}", "--cacert=ca.pem",
             "--cert=certificate.pem", "--key=key.pem", "--command-timeout=1s", *words],
            cwd=cluster.directory / "servers" / member, env=os.environ | {"NO_PROXY": "*"},
            capture_output=True, text=True)

    def remove_second():
        listed = etcdctl("lease3", "member", "list").stdout
        for line in listed.splitlines():
            if ", lease2," in line:
                etcdctl("lease3", "member", "remove", line.split(",")[0])
        return listed and ", lease2," not in listed

    cluster.dev("kill", "lease1", wipe=True)
    hold.touch()
    with ThreadPoolExecutor() as pool:
        started = pool.submit(cluster.dev, *command)
        wait_for(added.exists, "lease1 to be added", 60)
        wait_for(remove_second, "lease2 to be removed", 60)
        hold.unlink()
        started.result()
    cluster.dev("kill", "lease2")
    wait_for(lambda: etcdctl("lease1", "endpoint", "health").returncode == 0, "lease1 to join", 60)


@pytest.mark.network_faults
@pytest.mark.parametrize("one_way", [False, True])
def test_a_partition_separates_lease_members(cluster, one_way):
    leader = cluster.lease_leader()
    cluster.dev("partition", leader, one_way=one_way)
    assert cluster.lease_leader(other_than=leader) != leader
    connect(cluster, leader)


@pytest.mark.network_faults
def test_a_slow_link_delays_a_real_request(cluster):
    cluster.dev("slow-net", "h1", delay_ms=100)
    start = time.monotonic()
    cluster.get("/healthz", via=["h1"])
    assert time.monotonic() - start >= 3 * 0.2  # Round trips for TCP, TLS and HTTP.


def test_stalled_disks_hold_commits_until_they_heal(cluster):
    cluster.create_vm("teller")
    cluster.dev("slow-disk", *cluster.hosts, mib_per_s=0)
    with pytest.raises(TimeoutError):
        cluster.send("teller", "count", timeout=1)
    cluster.dev("heal")
    assert cluster.send("teller", "count") == "settled 0 refused 0"


def test_stalled_disks_hold_the_lease_store_until_they_heal(cluster):
    cluster.dev("slow-disk", *cluster.lease_members, mib_per_s=0)
    with pytest.raises(TimeoutError):
        cluster.call("POST", "/v1/hosts/h1/cordon", timeout=1)
    cluster.dev("heal")
    assert cluster.call("POST", "/v1/hosts/h1/cordon").status == 200
