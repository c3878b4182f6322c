"""Inflicts the faults in a random order, over and over, and reports."""

import itertools
import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from harness import network
from harness.cluster import Cluster
from harness.etcd_chaos.history import History, Write
from harness.etcd_chaos.judge import Instruction
from harness.etcd_chaos.load import Load
from harness.etcd_chaos.pace import Pace, Stopwatch
from keel_client import Client

VMS = ["cash", "bonds", "equities", "futures"]
READ_HISTORY_S = 60

# A fault is one or two `keel dev` commands. The second falls into the takeover that the first causes.
FAULTS = [
    *(f"{how} {whom}" for how in ("kill", "pause") for whom in ("PRIMARY", "LEADER", "PRIMARY LEADER")),
    "pause PRIMARY --only-daemon", "kill PRIMARY; kill BACKUP", "pause LEADER FOLLOWER; kill PRIMARY",
    "kill EVERYTHING", "kill PRIMARY --wipe", "slow-disk LEADER FOLLOWER --mib-per-s 0; pause PRIMARY",
    "move", "pause LEADER; move",
]
NETWORK_FAULTS = [
    "partition PRIMARY", "partition PRIMARY --one-way", "partition LEADER; kill PRIMARY",
    "partition PRIMARY --from ETCD", "partition ETCD --from PRIMARY --one-way; kill PRIMARY",
    "slow-net PRIMARY --delay-ms 150 --jitter-ms 100 --loss 0.05; move",
]


@dataclass
class Record:
    instructions: list[Instruction]
    writes: list[Write]
    faults: list[str]
    paces: list[Pace]  # Before the faults, and after them.


def move(cluster: Cluster, vm: str) -> None:
    """The client repeats no move that may have been made."""
    deadline = time.monotonic() + 30
    while True:
        try:
            cluster.call("POST", f"/v1/vms/{vm}/move", timeout=deadline - time.monotonic())
            return
        except TimeoutError:
            if time.monotonic() >= deadline:
                raise


def inflict(cluster: Cluster, fault: str, draw: random.Random) -> None:
    vm = cluster.wait_until_protected(draw.choice(VMS))
    leader = cluster.lease_leader()
    backups = sorted({replica["host"] for replica in vm["replicas"]} - {vm["primary"]})
    names = {"PRIMARY": [vm["primary"]], "BACKUP": [draw.choice(backups)], "LEADER": [leader],
             "FOLLOWER": [draw.choice(sorted(set(cluster.lease_members) - {leader}))],
             "ETCD": cluster.lease_members, "EVERYTHING": cluster.hosts + cluster.lease_members}
    for step, command in enumerate(fault.split(";")):
        time.sleep(draw.uniform(0, 1.3) if step else 0)
        if command.strip() == "move":
            move(cluster, vm["name"])
        else:
            cluster.dev(*(name for word in command.split() for name in names.get(word, [word])))
    time.sleep(draw.uniform(0.2, 2.5))
    cluster.dev("heal")


def draw_faults(draw: random.Random, seconds: float) -> Iterator[str]:
    """Each one at least once."""
    faults = FAULTS + (NETWORK_FAULTS if network.permitted() else [])
    end = time.monotonic() + seconds
    yield from draw.sample(faults, len(faults))
    yield from itertools.takewhile(lambda _: time.monotonic() < end, iter(lambda: draw.choice(faults), None))


def run(cluster: Cluster, seconds: float, seed: int, per_s: float, say: Callable[[str], None]) -> Record:
    draw, history, faults = random.Random(seed), History(cluster), []
    read_at = time.monotonic()
    with Client(cluster.profile) as client:
        inboxes = {cluster.create_vm(vm)["id"]: client.inbox(vm, "chaos") for vm in VMS}
        stopwatch = Stopwatch(cluster, *next(iter(inboxes.items())))
        paces = stopwatch.measure()
        with Load(inboxes, per_s, seed) as load:
            for fault in draw_faults(draw, seconds):
                faults.append(fault)
                inflict(cluster, fault, draw)
                healed = time.monotonic()
                load.wait_until_served()
                say(f"{fault}: every VM answered {time.monotonic() - healed:.2f} s after the healing")
                for vm in VMS:
                    cluster.wait_until_protected(vm)
                if time.monotonic() > read_at + READ_HISTORY_S:
                    history.catch_up()
                    read_at = time.monotonic()
        paces += stopwatch.measure()
    for pace in paces:
        say(str(pace))
    if load.skipped:
        say(f"{load.skipped} instructions were not sent, because their VMs had too many open")
    history.catch_up()
    return Record(load.instructions + stopwatch.instructions, history.writes, faults, paces)
