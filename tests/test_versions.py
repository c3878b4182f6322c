"""A cluster of two wire versions. The later one is keeld with the sources in tests/next_version."""

import base64
import json
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import BUILD, CommandFailed, wait_for
from harness.etcd_chaos.history import History
from harness.load import VMS, Load

PRESENT, NEXT = "exec keeld", f"exec '{BUILD}/tests/next/next-keeld'"


def install(cluster, host, program):
    script = Path(cluster.servers[host]["data"]).parent / "run"
    script.write_text(script.read_text().replace(NEXT, PRESENT).replace(PRESENT, program))


def await_host(cluster, host):
    def serves():
        listed = next(one for one in cluster.keel("host", "list")["hosts"] if one["name"] == host)
        return listed["up"] and not listed["trouble"]
    wait_for(serves, host)


def roll(load, host, program):
    cluster = load.cluster
    load.wait_until_protected()
    cluster.keel("host", "drain", host)
    install(cluster, host, program)
    cluster.dev("restart", host)
    await_host(cluster, host)
    cluster.keel("host", "uncordon", host)
    load.wait_for_progress()
    load.wait_until_protected()


def stored(cluster, key):
    command = [*History(cluster).etcdctl, "get", f"/keel/{key}"]
    answer = subprocess.run(command, check=True, capture_output=True)
    return json.loads(base64.b64decode(json.loads(answer.stdout)["kvs"][0]["value"]))


def store(cluster, key, record):
    subprocess.run([*History(cluster).etcdctl, "put", f"/keel/{key}", json.dumps(record)], check=True)


def log(cluster, host):
    return Path(cluster.servers[host]["log"]).read_text()


def attempt(cluster, *command):
    with suppress(CommandFailed):
        return cluster.keel(*command)


def move_all(load, host):
    for vm in VMS:
        load.cluster.keel("vm", "move", vm, to=host)
    load.wait_for_progress()
    load.wait_until_protected()


def test_a_cluster_rolls_to_the_next_version_under_load(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    level = cluster.keel("status")["versions"]["level"]

    def await_versions(level, *hosts):
        wanted = {"level": level, "hosts": list(hosts)}
        wait_for(lambda: cluster.keel("status")["versions"] == wanted, f"versions {wanted}")

    await_versions(level, level)  # A new cluster needs no `raise-level`.
    with Load.start(cluster, ["h1", "h2"], ["h3", "h2"]) as load:
        roll(load, "h1", NEXT)
        await_versions(level, level, level + 1)
        with pytest.raises(CommandFailed, match="upgrade or remove h2, h3"):
            cluster.keel("host", "raise-level")

        # Each version holds the VMs with the other as a backup, and takes them from it.
        wait_for(lambda: any("skipping a peer" in log(cluster, host) for host in ("h2", "h3")), "a skip")
        for host in ("h1", "h2", "h1"):  # In a move it is the old holder that writes the record.
            move_all(load, host)
        cluster.dev("kill", "h1")
        load.wait_for_progress()
        for vm in VMS:
            record = stored(cluster, f"vms/{vm}")
            assert record["holder"] != "h1" and record["next"] and record["goal"]["next"]

        # It can go back, and then rewrites its own records.
        install(cluster, "h1", PRESENT)
        cluster.dev("restart", "h1")
        await_versions(level, level)
        for key in ("hosts/h1", "disks/h1"):
            assert {"version": level, "next": True}.items() <= stored(cluster, key).items()

        failovers = cluster.events(kind="claimed", detail="failover")
        for host in cluster.hosts:
            roll(load, host, NEXT)
        assert cluster.keel("host", "raise-level") == {"level": level + 1}
        for host in cluster.hosts:  # Its first write finds that the seal has changed.
            for action in ("cordon", "uncordon"):
                target = f"/v1/hosts/{host}/{action}"
                assert cluster.call("POST", target, via=[host], patience=30, timeout=0).status == 200
        move_all(load, "h1")
        await_versions(level + 1, level + 1)
        assert cluster.events(kind="claimed", detail="failover") == failovers

        # A daemon that is too old must not take a record that it cannot read for a sign of a restored store.
        install(cluster, "h3", PRESENT)
        cluster.dev("kill", "h3")
        life = stored(cluster, "disks/h3")
        store(cluster, "disks/h3", life | {"format": 99})
        with suppress(CommandFailed):  # It may exit before it answers.
            cluster.dev("restart", "h3")
        wait_for(lambda: cluster.server("h3")["state"] == "yielded", "h3 to be refused")
        assert f"the cluster needs {level + 1} or later" in log(cluster, "h3")
        assert stored(cluster, "disks/h3") == life | {"format": 99}
        assert stored(cluster, "seal")["state"] == "intact"
        store(cluster, "disks/h3", life)
        install(cluster, "h3", NEXT)
        cluster.dev("restart", "h3")
    assert not [host for host in cluster.hosts if "dropped a connection" in log(cluster, host)]


def test_a_rebuilt_lease_store_keeps_the_level(start_cluster):
    cluster = start_cluster(hosts=3, racks=3)
    cluster.create_vm("teller")
    raised = stored(cluster, "seal")["level"] + 1
    for host in cluster.hosts:
        install(cluster, host, NEXT)
        cluster.dev("restart", host)
    wait_for(lambda: attempt(cluster, "host", "raise-level") == {"level": raised}, "the level to rise")

    cluster.dev("delete-records")
    wait_for(lambda: attempt(cluster, "lease-store", "rebuild"), "a rebuild")
    assert {"level": raised, "least": raised}.items() <= stored(cluster, "seal").items()
    cluster.wait_until_protected("teller")
