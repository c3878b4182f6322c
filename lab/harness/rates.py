"""How fast a guest's TCP is, by a tunnel and by a TUN device: Redis beside itself on Linux, and one stream.

    PYTHONPATH=lab:python /usr/bin/python3 -m harness.rates [--rounds N] [--only redis|stream]
"""

import argparse
import csv
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

from harness import network
from harness.cluster import BUILD, Cluster
from harness.connections import REDIS, Address, RoutedNetwork, create_redis, tunnel

STREAM_S = 1.5
# How to reach the server, and where the client must be for that.
Ways = dict[str, tuple[Address, Callable[[], AbstractContextManager[None]]]]


def time_redis(address: Address, *options: str) -> str:
    command = ["redis-benchmark", "-h", address[0], "-p", str(address[1]), "-t", "set", "--csv", *options]
    [row] = csv.DictReader(subprocess.check_output(command, text=True).splitlines())
    return f"{float(row['rps']):.0f}/s, p50 {row['p50_latency_ms']} ms, p99 {row['p99_latency_ms']} ms"


def time_stream(address: Address, inward: bool) -> str:
    piece = bytearray(os.urandom(1 << 25))  # So much that no checkpoint finds the same bytes again.
    count = 0
    with socket.create_connection(address) as connection:
        began = time.monotonic()
        connection.sendall(b"s" if inward else b"r")
        while time.monotonic() - began < STREAM_S:
            count += connection.send(piece) if inward else connection.recv_into(piece)
        if inward:
            connection.shutdown(socket.SHUT_WR)
            assert int(connection.recv(99)) == count
        return f"{count / (time.monotonic() - began) / 1e6:.0f} MB/s"


def take_turns(what: str, ways: Ways, rounds: int, measure: Callable[[Address], str]) -> None:
    for _ in range(rounds):
        for name, (address, place) in ways.items():
            with place():
                print(f"{what}, {name}: {measure(address)}", flush=True)


def measure_redis(cluster: Cluster, routed: RoutedNetwork, folder: Path, rounds: int) -> None:
    vm = create_redis(cluster, "cache", folder / "root", "--address", "auto", "--listen",
                      f"6379:from={routed.PEER}", settings=["--protected-mode", "no"])
    command = [str(folder / "root" / REDIS[1:]), "--dir", str(folder)]
    with (subprocess.Popen(command, stdout=subprocess.DEVNULL) as native,
          tunnel(cluster, "cache", 6379) as way):
        ways: Ways = {"Linux": (("127.0.0.1", 6379), nullcontext), "tunnel": (way.ports[6379], nullcontext),
                      "TUN": ((vm["network"]["address"], 6379), routed.among_peers)}
        try:
            for options in ("-c 1 -n 1000", "-c 256 -n 60000", "-c 256 -n 60000 -r 100000"):
                take_turns(f"Redis {options}", ways, rounds, lambda to: time_redis(to, *options.split()))
        finally:
            native.kill()


def measure_stream(cluster: Cluster, routed: RoutedNetwork, rounds: int) -> None:
    cluster.keel("vm", "create", "talker", "--program", BUILD / "guests/talker", "--memory", 256,
                 "--address", "auto", "--listen", f"80:from={routed.PEER}", "--", "serve", 80)
    vm = cluster.wait_until_protected("talker")
    with tunnel(cluster, "talker", 80) as way:
        ways: Ways = {"tunnel": (way.ports[80], nullcontext),
                      "TUN": ((vm["network"]["address"], 80), routed.among_peers)}
        take_turns("One stream in", ways, rounds, lambda to: time_stream(to, True))
        take_turns("One stream out", ways, rounds, lambda to: time_stream(to, False))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only", choices=["redis", "stream"])
    options = parser.parse_args()
    assert network.leave_the_machines_network(), "this machine forbids user namespaces"
    with (tempfile.TemporaryDirectory() as folder,
          Cluster.start(Path(folder) / "cluster", hosts=3, racks=3, lease_members=1) as cluster,
          RoutedNetwork.around(cluster) as routed):
        if options.only != "stream":
            measure_redis(cluster, routed, Path(folder), options.rounds)
        if options.only != "redis":
            measure_stream(cluster, routed, options.rounds)


if __name__ == "__main__":
    main()
