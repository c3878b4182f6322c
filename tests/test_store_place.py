"""A store has one place. No mount, copy or empty folder makes a VM go back, or hides a replica."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, Teller, tally, wait_for
from harness.cluster import run
from test_data_dir import MEMBERS, fill_most_of_a_volume, in_mounts_of, shell

pytestmark = pytest.mark.network_faults  # For its user namespace.
MOUNT = "mount --no-canonicalize --bind volume data"
UNMOUNT = "umount --no-canonicalize --lazy data"
NO_STORE, COPY, DISOWNED = "has no store", "holds a copy", "is not where this host last kept its store"
# Several times what a takeover needs, if one were going to happen.
WATCH_S = 3


def home(cluster, host):
    return Path(cluster.servers[host]["data"]).parent


def on_each(cluster, hosts, command):
    for host in hosts:
        in_mounts_of(cluster, host)(command)


def keeld(cluster, hosts, step):
    on_each(cluster, hosts, f"'{BUILD}/bin/keeld' {step} --config keeld.toml")


def await_waiting(cluster, hosts, reason):
    for host in hosts:
        wait_for(lambda: reason in cluster.server(host)["reason"], f"{host} to say that its folder {reason}")


def await_ready(cluster, hosts):
    for host in hosts:
        cluster.get("/readyz", via=[host])


def stop_cleanly(cluster, hosts):
    for host in hosts:
        os.kill(cluster.server(host)["pid"], signal.SIGTERM)
    wait_for(lambda: all(cluster.server(host)["state"] == "exited" for host in hosts), "the hosts to stop")


def boot(cluster, hosts, mounted):
    """After a power cut, with or without their volumes."""
    cluster.dev("kill", *hosts)
    for host in hosts:
        (home(cluster, host) / "fstab").write_text(MOUNT if mounted else "")
    cluster.dev("restart", *hosts)


def contents(cluster, folder):
    return {(file, file.stat().st_ctime_ns) for host in MEMBERS
            for file in (home(cluster, host) / folder).rglob("*")}


def count(cluster):
    return int(cluster.send("vm", "count", patience=20))


def renewals(cluster):
    """Less each host's first, when its disk was empty."""
    return [event["detail"] for host in MEMBERS
            for event in cluster.events(kind="disk_renewed", host=host)[1:]]


@pytest.fixture
def cluster(start_cluster):
    """Each host has mounts of its own, and its store in `volume`, which is mounted over an empty `data`."""
    cluster = start_cluster(hosts=3, racks=3, stand_ins=True)
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, "mv data volume; mkdir data")
        script = home(cluster, host) / "run"
        script.write_text(script.read_text().replace(
            "exec keeld", "exec unshare --mount sh -ec '. ./fstab; exec \"$@\"' - keeld"))
    boot(cluster, MEMBERS, mounted=True)
    await_ready(cluster, MEMBERS)
    cluster.create_vm("vm", guest="counter", hosts=MEMBERS)
    assert count(cluster) == 1
    return cluster


@pytest.mark.parametrize("comes", ["under the daemon", "at the next boot"])
@pytest.mark.parametrize("left, reason", [
    ("true", NO_STORE), ("cp -a volume/. data", COPY), ("cp -a volume/. data; rm data/place", DISOWNED)],
    ids=["nothing", "a copy", "a copy without its place"])
def test_hosts_wait_for_volumes_that_come_late(cluster, left, reason, comes):
    cluster.dev("kill", *MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, left)
    cluster.dev("restart", *MEMBERS)
    confirmed = [count(cluster) for _ in range(3)][-1]
    bare = contents(cluster, "data")

    boot(cluster, MEMBERS, mounted=False)
    await_waiting(cluster, MEMBERS, reason)
    with pytest.raises(CommandFailed, match="no host answers"):
        cluster.keel("vm", "create", "meanwhile", program=BUILD / "guests/counter", timeout=1)
    assert reason == DISOWNED or contents(cluster, "data") == bare
    if comes == "under the daemon":
        on_each(cluster, MEMBERS, MOUNT)
    else:
        boot(cluster, MEMBERS, mounted=True)
    assert count(cluster) == confirmed + 1
    cluster.wait_until_protected("vm")
    assert not renewals(cluster) and not list(cluster.directory.glob("servers/*/*/set-aside-*"))


def test_a_store_that_was_copied_to_a_volume_does_not_return_when_that_is_late(cluster):
    stop_cleanly(cluster, MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, "mv -T volume data; cp -a data volume")
    boot(cluster, MEMBERS, mounted=True)
    await_waiting(cluster, MEMBERS, COPY)
    keeld(cluster, MEMBERS, "adopt-disk")
    confirmed = [count(cluster) for _ in range(3)][-1]
    assert confirmed == 4

    boot(cluster, MEMBERS, mounted=False)
    await_waiting(cluster, MEMBERS, DISOWNED)
    on_each(cluster, MEMBERS, MOUNT)
    assert count(cluster) == confirmed + 1
    assert not renewals(cluster) and not list(cluster.directory.glob("servers/*/*/set-aside-*"))


@pytest.mark.parametrize("then", ["mount", "power cut", "shutdown"])
def test_hosts_whose_volumes_are_unmounted_write_nothing_and_go_on_with_them(cluster, then):
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller") as teller:
        teller.wait_for_progress(20)
        confirmed = count(cluster)
        if then == "shutdown":
            for host in MEMBERS:
                in_mounts_of(cluster, host)(f"{UNMOUNT}; kill {cluster.server(host)['pid']}")
            wait_for(lambda: all(cluster.server(host)["state"] == "exited" for host in MEMBERS), "the stop")
        else:
            on_each(cluster, MEMBERS, UNMOUNT)
            await_waiting(cluster, MEMBERS, NO_STORE)
        if then == "mount":
            on_each(cluster, MEMBERS, MOUNT)
        else:
            boot(cluster, MEMBERS, mounted=True)
        assert count(cluster) == confirmed + 1
        teller.wait_for_progress(20)
    assert tally(cluster, teller).exactly_once()
    assert not contents(cluster, "data") and not renewals(cluster)


@pytest.mark.parametrize("stranger, reason", [
    ("mkdir other", NO_STORE), ("cp -a volume other", COPY), ("cp -a ../h2/volume other", "the store of h2")],
    ids=["empty", "a copy", "another host's"])
def test_a_host_whose_store_is_mounted_over_waits_while_its_vms_go_on(cluster, stranger, reason):
    cluster.create_vm("teller", hosts=MEMBERS)
    shell(cluster, "h1", stranger)
    before = contents(cluster, "other")
    with Teller(cluster, "teller") as teller:
        on_each(cluster, ["h1"], "mount --no-canonicalize --bind other data")
        await_waiting(cluster, ["h1"], reason)
        teller.wait_for_progress(20)
        assert cluster.keel("vm", "show", "teller")["primary"] != "h1"
        on_each(cluster, ["h1"], UNMOUNT)
        await_ready(cluster, ["h1"])
        cluster.wait_until_protected("teller")
        cluster.dev("kill", "h2")
        teller.wait_for_progress()
        cluster.dev("heal")
    assert tally(cluster, teller).exactly_once()
    assert contents(cluster, "other") == before and not renewals(cluster)


def test_a_host_returns_when_its_volume_does_though_that_cannot_hold_two_stores(start_cluster):
    cluster, on_h1 = fill_most_of_a_volume(start_cluster)
    on_h1(f"mkdir volume; mount --no-canonicalize --bind data volume; {UNMOUNT}")
    await_waiting(cluster, ["h1"], NO_STORE)
    on_h1(MOUNT)
    try:
        wait_for(lambda: len(cluster.events(kind="host_ready", host="h1")) == 3, "h1 to use the volume", 5)
    finally:
        on_h1("rm data/ballast")


def test_a_new_disk_is_used_once_an_operator_has_made_a_store_on_it(cluster):
    with pytest.raises(subprocess.CalledProcessError):
        keeld(cluster, ["h1"], "init-disk")
    boot(cluster, ["h1"], mounted=False)
    await_waiting(cluster, ["h1"], NO_STORE)
    with pytest.raises(CommandFailed, match=NO_STORE):
        run(BUILD / "bin/keeld", "adopt-disk", "--config", home(cluster, "h1") / "keeld.toml")
    keeld(cluster, ["h1"], "init-disk")
    await_ready(cluster, ["h1"])
    wait_for(lambda: len(cluster.events(kind="members_changed")) > 1, "the refill")
    cluster.wait_until_protected("vm")
    cluster.dev("kill", "h3")
    confirmed = count(cluster)

    boot(cluster, ["h1"], mounted=True)
    await_waiting(cluster, ["h1"], DISOWNED)
    cluster.dev("reboot", "h2", "h3")
    on_each(cluster, ["h1"], UNMOUNT)
    assert count(cluster) == confirmed + 1


def test_stores_that_were_made_by_mistake_in_the_bare_folders_cost_nothing(cluster):
    boot(cluster, MEMBERS, mounted=False)
    keeld(cluster, MEMBERS, "init-disk")
    await_ready(cluster, MEMBERS)
    on_each(cluster, MEMBERS, MOUNT)
    await_waiting(cluster, MEMBERS, DISOWNED)
    keeld(cluster, MEMBERS, "adopt-disk")
    assert count(cluster) == 2
    cluster.wait_until_protected("vm")


@pytest.mark.parametrize("stale", ["the copy", "the original"])
def test_stale_stores_that_are_adopted_on_every_host_have_no_vote(cluster, stale):
    stop_cleanly(cluster, MEMBERS)
    for host in MEMBERS:
        shell(cluster, host, "cp -a volume/. data")
    boot(cluster, MEMBERS, mounted=stale == "the copy")
    if stale == "the original":
        keeld(cluster, MEMBERS, "adopt-disk")
    assert count(cluster) == 2

    boot(cluster, MEMBERS, mounted=stale == "the original")
    await_waiting(cluster, MEMBERS, COPY if stale == "the copy" else DISOWNED)
    keeld(cluster, MEMBERS, "adopt-disk")
    await_ready(cluster, MEMBERS)
    assert renewals(cluster) == ["the adopted store cannot show that it is current"] * 3
    with pytest.raises(TimeoutError):
        cluster.send("vm", "count", timeout=WATCH_S)


def test_a_rebuild_goes_by_the_adopted_place_and_the_old_one_stays_disowned(cluster):
    before = cluster.dev("snapshot", "lease-store")["snapshot"]
    stop_cleanly(cluster, ["h1"])
    shell(cluster, "h1", "cp -a volume/. data")
    boot(cluster, ["h1"], mounted=False)
    keeld(cluster, ["h1"], "adopt-disk")
    await_ready(cluster, ["h1"])
    assert count(cluster) == 2

    cluster.dev("kill", "lease-store", restore=before, by_etcd=True)
    cluster.dev("restart", "lease-store", "h1")

    def rebuilt():
        answer = cluster.call("POST", "/v1/lease-store/rebuild", patience=20)
        assert answer.status in (200, 409), answer.body  # 409 until a host has noticed the restore.
        return answer.status == 200
    wait_for(rebuilt, "the rebuild")
    assert count(cluster) == 3
    boot(cluster, ["h1"], mounted=True)
    await_waiting(cluster, ["h1"], DISOWNED)
    assert not renewals(cluster)
