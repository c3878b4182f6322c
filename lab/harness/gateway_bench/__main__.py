"""Times the gateway beside the inbox, and an HTTP outlet beside the bank protocol, on one Go service."""

import argparse
import itertools
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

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
}


def measure(cluster: Cluster, parts: Path, case: Case, seconds: float) -> None:
    address = cluster.servers[case.host]["address"] if case.way == "inbox" else cluster.gateway(case.host)
    lines = run(parts, "load", cluster.directory, address, *case[:4], seconds)
    times = sorted(int(line) / 1e6 for line in lines.split())
    say(f"{case.way:<7} {case.path:<5} {case.size:>7} bytes, {case.clients:>2} clients at {case.host}: "
        f"{len(times) * case.clients * 1000 / sum(times):>6.0f} a second, "
        f"p50 {times[len(times) // 2]:.3f} ms, p99 {times[len(times) * 99 // 100]:.2f}")


def main(folder: Path) -> bool:
    parser = argparse.ArgumentParser(prog="python3 -m harness.gateway_bench", description=__doc__)
    parser.add_argument("--only", choices=PARTS, action="append")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    parts = folder / "parts"
    run(Path("env"), "CGO_ENABLED=0", "go", "build", "-o", parts, Path(__file__).with_name("parts.go"))
    with Cluster.start(folder / "cluster", hosts=3, racks=3) as cluster:
        address = f"{cluster.ip('bank')}:{RECEIVER_PORT}"
        with subprocess.Popen([parts, "receiver", cluster.directory / "servers/bank", address]) as receiver:
            try:
                cluster.add_settings(f'[outlets.receiver]\nkind = "http"\nurl = "https://{address}"\n'
                                     'ca = "ca.pem"\nidempotency_header = "Idempotency-Key"\n'
                                     'key_lifetime_s = 86400\n')
                cluster.keel("vm", "create", "bench", "--program", parts, "--memory=256", "--http=8080",
                             "--concurrency=64", "--hosts=h1,h2,h3", "--outlet=default", "--outlet=receiver",
                             "--expose=bench.example", "--key-room=8G", "--", "service")
                for part, _ in itertools.product(options.only or PARTS, range(options.runs)):
                    for case in PARTS[part]:
                        measure(cluster, parts, case, options.seconds)
            finally:
                receiver.kill()
    return True


sys.exit(in_scratch_folder(main))
