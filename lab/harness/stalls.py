"""How long a connection to Redis in a VM stands still at a fault, by a tunnel and by a TUN device.

    PYTHONPATH=lab:python /usr/bin/python3 -m harness.stalls [--rounds N]
"""

import argparse
import socket
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from harness import network
from harness.cluster import Cluster
from harness.connections import Counter, RoutedNetwork, create_redis, tunnel

VM = "cache"
# For this long after a host's return, leases are long ones.
SETTLING_S = 6


def measure(cluster: Cluster, counters: dict[str, Counter],
            rounds: int) -> dict[tuple[str, str], list[float]]:
    stalls: dict[tuple[str, str], list[float]] = defaultdict(list)

    def note(fault: str) -> None:
        for way, counter in counters.items():
            stalls[fault, way].append(counter.take_stall())

    for _ in range(rounds):
        time.sleep(SETTLING_S)
        note("none, or a host's return")
        for _ in range(2):
            cluster.wait_until_protected(VM)
            cluster.keel("vm", "move", VM)
            note("move")
        # With its member of the lease store, which may be the leader.
        rack = cluster.servers[cluster.wait_until_protected(VM)["primary"]]["rack"]
        killed_ns = time.time_ns()
        cluster.dev("kill", rack)
        note("kill")
        resumed_ns = cluster.events(kind="resumed")[-1]["time_ns"]
        stalls["kill", "the VM's own events"].append((resumed_ns - killed_ns) / 1e9)
        cluster.dev("restart", rack)
    return stalls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=10)
    rounds = parser.parse_args().rounds
    assert network.leave_the_machines_network(), "this machine forbids user namespaces"
    with (tempfile.TemporaryDirectory() as folder,
          Cluster.start(Path(folder) / "cluster", no_stand_ins=True) as cluster,
          RoutedNetwork.around(cluster) as routed):
        vm = create_redis(cluster, VM, Path(folder) / "root", "--hosts", "h1,h2,h3", "--address", "auto",
                          "--listen", f"6379:from={routed.PEER}", settings=["--protected-mode", "no"])
        with tunnel(cluster, VM, 6379) as way:
            counters = {"tunnel": Counter(socket.create_connection(way.ports[6379]), "a")}
            with routed.among_peers():
                counters["TUN"] = Counter(socket.create_connection((vm["network"]["address"], 6379)), "b")
            for (fault, name), stalls in measure(cluster, counters, rounds).items():
                print(f"{fault}, by {name}: median {statistics.median(stalls):.3f} s, "
                      f"worst {max(stalls):.3f} s of {len(stalls)}")
            for counter in counters.values():
                counter.stop()


if __name__ == "__main__":
    main()
