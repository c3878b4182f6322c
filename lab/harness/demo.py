"""Streams instructions through a few VMs, kills one primary's host, freezes another, and counts."""

import sys
import time
from contextlib import ExitStack
from pathlib import Path

from harness.cluster import Cluster, Json, wait_for
from harness.program import in_scratch_folder, say
from harness.teller import Teller, tally

VMS = ["cash", "bonds", "equities", "futures"]
FREEZE_S = 10


def held_by(cluster: Cluster, host: str) -> list[Json]:
    return [vm for vm in cluster.get("/v1/vms")["vms"] if vm["primary"] == host]


def members(vm: Json) -> set[str]:
    """Of a stand-in and the backup that it stands in for, only one is a member."""
    return {replica["host"] for replica in vm["replicas"] if replica["member"]}


def show_vms(cluster: Cluster) -> None:
    for name in VMS:
        vm = cluster.wait_until_protected(name)
        backups = " and ".join(sorted(members(vm) - {vm["primary"]}))
        say(f"  {name:<8} runs on {vm['primary']} in generation {vm['generation']}, backed up on {backups}")


def show_takeovers(cluster: Cluster, tellers: dict[str, Teller], vms: list[Json], fault_ns: int) -> None:
    for vm in vms:
        outage = tellers[vm["name"]].outage_s(fault_ns)
        resumed = wait_for(lambda: [event for event in cluster.events(kind="resumed", vm=vm["name"])
                                    if event["time_ns"] > fault_ns], "a takeover")[0]
        took_s = (resumed["time_ns"] - fault_ns) / 1e9
        say(f"  {resumed['host']} took over {vm['name']} after {took_s:.2f} s, in generation "
            f"{resumed['generation']}; a new instruction settled after {outage:.2f} s")


def kill_a_primary(cluster: Cluster, tellers: dict[str, Teller]) -> str:
    host = str(cluster.vm(VMS[0])["primary"])
    vms = held_by(cluster, host)
    say(f"Killing {host}")
    show_takeovers(cluster, tellers, vms, cluster.dev("kill", host)["time_ns"])
    say(f"Restarting {host}, which catches up")
    cluster.dev("restart", host)
    show_vms(cluster)
    return host


def show_fencing(cluster: Cluster, host: str, vm: Json) -> None:
    name, old = vm["name"], vm["generation"]
    wait_for(lambda: cluster.events(kind="deposed", vm=name, host=host, generation=old), f"{host} to yield")
    promised = min(cluster.get(f"/v1/hosts/{member}/replicas/{name}")["promised"]
                   for member in members(cluster.wait_until_protected(name)))
    say(f"  {host} is fenced out of {name} and has stopped its guest: it held generation {old}, and all "
        f"three replicas refuse anything below {promised}")


def freeze_a_primary(cluster: Cluster, tellers: dict[str, Teller], spared: str) -> None:
    host = next(primary for name in reversed(VMS) if (primary := cluster.vm(name)["primary"]) != spared)
    vms = held_by(cluster, host)
    say(f"Freezing {host} for {FREEZE_S} s")
    frozen_ns = cluster.dev("pause", host)["time_ns"]
    show_takeovers(cluster, tellers, vms, frozen_ns)
    time.sleep(max(0, FREEZE_S - (time.time_ns() - frozen_ns) / 1e9))
    say(f"Waking {host}, which still believes that it is a primary")
    cluster.dev("resume", host)
    for vm in vms:
        show_fencing(cluster, host, vm)
    show_vms(cluster)


def run(cluster: Cluster) -> bool:
    say(f"Started {len(cluster.hosts)} hosts, {len(cluster.lease_members)} etcd members and a bank")
    for name in VMS:
        cluster.create_vm(name, memory_mib=32)
    show_vms(cluster)

    with ExitStack() as streams:
        tellers = {name: streams.enter_context(Teller(cluster, name)) for name in VMS}
        say("Instructions are streaming through every VM")
        time.sleep(2)
        freeze_a_primary(cluster, tellers, spared=kill_a_primary(cluster, tellers))
        time.sleep(1)

    count = tally(cluster, *tellers.values())
    say(f"From the bank's audit log: {count.sent} sent, {count.applied} applied, "
        f"{count.duplicated} duplicated, {count.lost} lost")
    if not count.exactly_once():
        say(f"A promise was broken: {count}")
    return count.exactly_once()


def show(folder: Path) -> bool:
    with Cluster.start(folder) as cluster:
        return run(cluster)


if __name__ == "__main__":
    sys.exit(in_scratch_folder(show))
