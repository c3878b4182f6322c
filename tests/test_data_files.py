"""A store that has outgrown its first data file."""

import os
from pathlib import Path

import pytest

from harness import wait_for
from test_disks import MEMBERS, replicas_are_equal, spoil

BLOCKS = 18_000  # Several segments more than a new store has.


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("vm", guest="probe", memory_mib=8, disk_mib=72, hosts=MEMBERS)
    cluster.send("vm", "scribble 0 200 1 4096 1")
    for block in range(0, BLOCKS, 200):
        cluster.send("vm", f"write {block} 0 200")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    return cluster


def later_file(cluster):
    """One of h2's whose first segment is full. Sweeps leave theirs partly empty."""
    def is_full(file):
        with file.open("rb") as opened:
            return os.pread(opened.fileno(), 4096, 3 << 20).strip(b"\0")
    return next(filter(is_full, sorted(Path(cluster.servers["h2"]["data"]).glob("data-*"))))


def lives(cluster):
    return len(cluster.events(kind="host_ready", host="h2"))


def expect_right_on_h2(cluster):
    cluster.wait_until_protected("vm")
    wait_for(lambda: replicas_are_equal(cluster, "vm"), "the images")
    cluster.keel("vm", "move", "vm", to="h2")
    assert cluster.send("vm", f"read {BLOCKS - 200} 200 200") == "0"
    assert cluster.send("vm", "digest 200 200") == cluster.send("vm", "digest 0 200")


@pytest.mark.parametrize("mistake, renewals", [(Path.unlink, 0), (lambda file: os.truncate(file, 0), 1)],
                         ids=["deleted", "emptied"])
def test_a_running_host_misses_a_later_file(cluster, mistake, renewals):
    mistake(later_file(cluster))
    wait_for(lambda: lives(cluster) == 2, "h2 to return")
    expect_right_on_h2(cluster)
    assert len(cluster.events(kind="disk_renewed", host="h2")) == 1 + renewals  # One when it was new.


def test_a_start_misses_a_later_file(cluster):
    cluster.dev("kill", "h2")
    later_file(cluster).unlink()
    cluster.dev("restart", "h2")
    wait_for(lambda: len(cluster.events(kind="disk_renewed", host="h2")) == 2, "h2 to report damage")
    expect_right_on_h2(cluster)


def test_an_unreadable_block_of_a_later_file_is_repaired(cluster):
    spoil(cluster, "h2", later_file(cluster), 1 << 20)
    cluster.call("GET", "/v1/hosts/h2/replicas/vm", via=["h2"], patience=30)  # It reads every page.
    wait_for(lambda: cluster.events(kind="replica_damaged", host="h2"), "the report")
    expect_right_on_h2(cluster)
