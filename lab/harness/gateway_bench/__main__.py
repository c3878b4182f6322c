"""Times the gateway beside the inbox, and an HTTP outlet beside the bank protocol, on one Go service."""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPSConnection
from pathlib import Path
from typing import NamedTuple
from uuid import uuid4

from harness.cluster import Cluster, run
from harness.program import in_scratch_folder, say

RECEIVER_PORT = 8443


class Case(NamedTuple):
    way: str
    path: str = "/"
    size: int = 100
    clients: int = 1
    host: str = "h1"  # The VM's primary.


WAYS = ["inbox", "gateway", "keyed"]
PARTS = {
    "latency": [Case(way, host=host) for host in ("h1", "h2") for way in WAYS],
    "throughput": [Case(way, clients=64) for way in WAYS],
    "large": [Case("inbox", size=60_000), Case("gateway", size=60_000), Case("gateway", size=1 << 20),
              Case("gateway", size=1 << 20, clients=4, host="h2"), Case("keyed", size=1 << 20)],
    "payments": [Case("inbox", "/swap"), Case("keyed", "/swap"), Case("keyed", "/call"),
                 Case("inbox", "/swap", clients=64), Case("keyed", "/call", clients=64),
                 Case("keyed", "/slow", clients=64)],
    "vms": [Case("keyed", "/vm"), Case("keyed", "/vm", clients=64)],
}


def measure(cluster: Cluster, parts: Path, case: Case, seconds: float) -> None:
    address = cluster.servers[case.host]["address"] if case.way == "inbox" else cluster.gateway(case.host)
    lines = run(parts, "load", cluster.directory, address, *case[:4], seconds)
    times = sorted(int(line) / 1e6 for line in lines.split())
    say(f"{case.way:<7} {case.path:<5} {case.size:>7} bytes, {case.clients:>2} clients at {case.host}: "
        f"{len(times) * case.clients * 1000 / sum(times):>6.0f} a second, "
        f"p50 {times[len(times) // 2]:.3f} ms, p99 {times[len(times) * 99 // 100]:.2f}")


def create(cluster: Cluster, parts: Path, name: str, hosts: str, *options: str) -> None:
    cluster.keel("vm", "create", name, "--program", parts, "--memory=256", "--http=8080", "--concurrency=64",
                 f"--hosts={hosts}", f"--expose={name}.example", *options, "--", "service")


def fill_with_keys(cluster: Cluster, parts: Path, count: int) -> None:
    keys = 0
    while keys < count:
        lines = run(parts, "load", cluster.directory, cluster.gateway("h1"), "keyed", "/", 100, 128, 2)
        keys += len(lines.split())
    say(f"bench has {keys} keys")


def time_failover(cluster: Cluster) -> None:
    """One kill takes the primary of both the old VM and a new one."""
    def answered_at(name: str) -> int:
        connection = HTTPSConnection(cluster.gateway("h2"), context=cluster.tls)
        connection.request("POST", "/", b"x", {"Host": f"{name}.example", "Idempotency-Key": str(uuid4())})
        status = connection.getresponse().status
        connection.close()
        assert status == 200, status
        return time.time_ns()

    names = ("bench", "new")
    for name in names:
        cluster.wait_until_protected(name)
        cluster.keel("vm", "move", name, to="h1")
        cluster.wait_until_protected(name)
    killed_at = cluster.dev("kill", "h1")["time_ns"]
    with ThreadPoolExecutor() as pool:
        old, new = ((at - killed_at) / 1e9 for at in pool.map(answered_at, names))
    say(f"failover: a new key is answered after {old:.3f} s, and by the new VM after {new:.3f} s")
    cluster.dev("restart", "h1")


def main(folder: Path) -> bool:
    parser = argparse.ArgumentParser(prog="python3 -m harness.gateway_bench", description=__doc__)
    parser.add_argument("--only", choices=[*PARTS, "failover"], action="append")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--keys", type=int, default=1_000_000, help="before the failovers")
    options = parser.parse_args()
    parts = folder / "parts"
    run(Path("env"), "CGO_ENABLED=0", "go", "build", "-o", parts, Path(__file__).with_name("parts.go"))
    with Cluster.start(folder / "cluster", hosts=3, racks=3) as cluster:
        address = f"{cluster.ip('bank')}:{RECEIVER_PORT}"
        with subprocess.Popen([parts, "receiver", cluster.directory / "servers/bank", address]) as receiver:
            try:
                cluster.add_settings(f'[outlets.receiver]\nkind = "http"\nurl = "https://{address}"\n'
                                     'ca = "ca.pem"\nidempotency_header = "Idempotency-Key"\n'
                                     'key_lifetime_s = 86400\nhttp2 = true\n'
                                     '[outlets.peer]\nkind = "vm"\nvm = "peer"\n')
                create(cluster, parts, "bench", "h1,h2,h3", "--outlet=default", "--outlet=receiver",
                       "--outlet=peer", "--key-room=8G")
                create(cluster, parts, "peer", "h2,h3,h1", "--key-room=8M")
                create(cluster, parts, "new", "h1,h2,h3", "--key-room=8M")
                for part in options.only or [*PARTS, "failover"]:
                    if part == "failover":
                        fill_with_keys(cluster, parts, options.keys)
                        for _ in range(options.runs):
                            time_failover(cluster)
                    for case in PARTS.get(part, []) * options.runs:
                        measure(cluster, parts, case, options.seconds)
            finally:
                receiver.kill()
    return True


sys.exit(in_scratch_folder(main))
