"""Disks that are old, damaged or missing."""

import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest

from data_files import changed_blocks, flip_bit, overwrite, read_data
from harness import BUILD, wait_for
from harness.cluster import run
from test_old_lease_store import rebuild

pytestmark = pytest.mark.network_faults
MEMBERS = ["h1", "h2", "h3"]
BLOCK = 4096
# Several times what a takeover needs.
RESUME_S = 12


def data_of(cluster, host):
    return Path(cluster.servers[host]["data"])


def heal(cluster):
    cluster.dev("heal")
    for host in cluster.hosts:
        wait_for(lambda: cluster.call("GET", "/readyz", via=[host]).status == 200, f"{host} to be ready")


def next_count(cluster):
    """Of the VM `counter`, or None if that stays paused."""
    with suppress(TimeoutError):
        return int(cluster.send("counter", "count", timeout=RESUME_S))


def await_pause_for_damage(cluster):
    cluster.wait_for_vm("counter", lambda vm: "damage has destroyed" in (vm["reason"] or ""))


def destroy_log(cluster, host):
    keys = list(data_of(cluster, host).glob("key-*"))
    assert len(keys) == 1
    keys[0].write_bytes(bytes(keys[0].stat().st_size))


def flip_a_bit(cluster, host, share):
    """That far into the blocks that the host has filled."""
    filled = [(file, at) for file, data in read_data(data_of(cluster, host)).items()
              for at in range(0, len(data), BLOCK) if data.count(0, at, at + BLOCK) < 40]
    assert filled
    file, at = filled[int(len(filled) * share)]
    flip_bit(file, at + BLOCK // 2)


def test_two_old_disks_undo_no_noted_commit_after_a_move(start_cluster):
    cluster = start_cluster(hosts=4, racks=3)  # h1 and h4 share a rack.
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    cluster.send("counter", "count")
    time.sleep(1)  # For the lease store to hear of each disk.
    old = ["h2", "h4"]
    snapshot = cluster.dev("snapshot", *old)["snapshot"]
    cluster.dev("kill", "h3")
    confirmed = [int(cluster.send("counter", "count", via=["h1"])) for _ in range(20)][-1]
    time.sleep(1)  # Twice the time in which a commit is noted.
    cluster.keel("vm", "move", "counter", to="h4")
    time.sleep(1)
    cluster.dev("kill", "h1", "h2", "h4")
    cluster.dev("kill", *old, restore=snapshot)
    heal(cluster)
    assert next_count(cluster) in (None, confirmed + 1)


def test_an_old_disk_and_a_destroyed_log_undo_no_commit(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    cluster.send("counter", "count")
    cluster.dev("kill", "h3", "lease-store")
    snapshot = cluster.dev("snapshot", "h1")["snapshot"]
    confirmed = [int(cluster.send("counter", "count", via=["h1"])) for _ in range(5)][-1]
    cluster.dev("kill", "h1", "h2")
    cluster.dev("kill", "h1", restore=snapshot)
    destroy_log(cluster, "h2")
    heal(cluster)
    count = next_count(cluster)
    assert count in (None, confirmed + 1)
    if count is None:
        cluster.recover("counter")
        assert next_count(cluster) is not None


def test_an_old_disk_and_a_few_bad_blocks_undo_no_commit(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    cluster.send("counter", "count")
    cluster.dev("kill", "h3", "lease-store")
    snapshot = cluster.dev("snapshot", "h1")["snapshot"]
    before = read_data(data_of(cluster, "h2"))
    confirmed = [int(cluster.send("counter", "count", via=["h1"])) for _ in range(5)][-1]
    cluster.dev("kill", "h1", "h2")
    cluster.dev("kill", "h1", restore=snapshot)
    for file, at in changed_blocks(before):  # About five.
        overwrite(file, at, bytes(BLOCK))
    heal(cluster)
    await_pause_for_damage(cluster)
    cluster.recover("counter")
    assert next_count(cluster) == confirmed - 4


@pytest.mark.parametrize("then", ["nothing", "restart", "rebuild"])
def test_an_old_disk_and_two_bad_roots_undo_no_commit(start_cluster, then):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    cluster.send("counter", "count")
    cluster.dev("kill", "h3", "lease-store")
    snapshot = cluster.dev("snapshot", "h1")["snapshot"]
    confirmed = [int(cluster.send("counter", "count", via=["h1"])) for _ in range(5)][-1]
    cluster.dev("kill", "h1", "h2")
    cluster.dev("kill", "h1", restore=snapshot)
    for root in data_of(cluster, "h2").glob("root-*"):
        root.write_bytes(bytes(root.stat().st_size))
    if then == "restart":
        cluster.dev("restart", "lease-store", "h2")
        wait_for(lambda: cluster.call("GET", "/readyz", via=["h2"]).status == 200, "h2 to be ready")
        cluster.dev("kill", "h2")
    if then == "rebuild":
        cluster.dev("kill", "lease-store", wipe=True)
        cluster.dev("restart", "lease-store")
        cluster.dev("heal")
        rebuild(cluster)
    heal(cluster)
    await_pause_for_damage(cluster)
    cluster.recover("counter")
    assert next_count(cluster) == confirmed - 4


def test_bad_bits_in_different_checkpoints_of_two_logs_cost_no_commit(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)
    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    for number in range(1, 65):
        assert cluster.call("PUT", f"/v1/vms/counter/inbox/bulk/{number}", os.urandom(60_000)).status == 200
    cluster.wait_until_protected("counter")
    cluster.dev("kill", "h3")  # It has both checkpoints intact, and lacks only the last commits.
    confirmed = [int(cluster.send("counter", "count", via=["h1"])) for _ in range(5)][-1]
    cluster.dev("kill", "h1", "h2")
    flip_a_bit(cluster, "h1", 0.3)
    flip_a_bit(cluster, "h2", 0.7)
    heal(cluster)
    wait_for(lambda: cluster.events(kind="replica_damaged"), "the damage to be found")
    assert next_count(cluster) == confirmed + 1


def test_volumes_that_are_adopted_after_two_mistaken_inits_have_their_votes(start_cluster):
    cluster = start_cluster(hosts=3, racks=3, lease_members=1)

    def keeld(command, host):
        run(BUILD / "bin/keeld", command, "--config", cluster.directory / "servers" / host / "keeld.toml")

    cluster.create_vm("counter", guest="counter", hosts=MEMBERS)
    confirmed = int(cluster.send("counter", "count"))
    for unmounted in ("volume", "bare"):
        cluster.dev("kill", *MEMBERS)
        for host in MEMBERS:
            data_of(cluster, host).rename(data_of(cluster, host).with_name(unmounted))
            keeld("init-disk", host)
        heal(cluster)
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        data = data_of(cluster, host)
        shutil.rmtree(data)
        shutil.rmtree(data.with_name("bare"))
        data.with_name("volume").rename(data)
        keeld("adopt-disk", host)
    heal(cluster)
    assert next_count(cluster) == confirmed + 1
