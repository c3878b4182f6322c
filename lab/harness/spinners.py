"""Times a quiet VM's replies on four processors: alone, after a rest, and beside 64 guests that spin."""

import os
import statistics
import sys
import time
from contextlib import closing
from pathlib import Path

from harness.cluster import Cluster
from harness.program import in_scratch_folder, say

PROCESSORS = 4
SPINNERS = 64
MOST_SLOWDOWN = 3


def median_reply_ms(cluster: Cluster, label: str, requests: int = 200, gap_s: float = 0.02) -> float:
    took = []
    with closing(cluster.api([cluster.vm("quiet")["primary"]], patience=5)) as api:
        api.call("GET", "/v1/vms/quiet")
        for _ in range(requests):
            time.sleep(gap_s)
            number = next(cluster.numbers)
            began = time.monotonic()
            reply = api.call("PUT", f"/v1/vms/quiet/inbox/timer/{number}", f"settle key{number} 1".encode())
            took.append(1000 * (time.monotonic() - began))
            if not reply.body.startswith(b"settled"):
                raise RuntimeError(f"request {number} got {reply.body!r}")
    say(f"{label}: median {statistics.median(took):.2f} ms, worst {max(took):.1f} ms")
    return statistics.median(took)


def compare(folder: Path) -> bool:
    processors = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, processors[-PROCESSORS:])
    with Cluster.start(folder, hosts=3, racks=3) as cluster:
        os.sched_setaffinity(0, processors[:-PROCESSORS] or processors)
        cluster.create_vm("quiet")
        usual = median_reply_ms(cluster, "alone")
        median_reply_ms(cluster, "after 1.5 s of rest", requests=5, gap_s=1.5)
        names = [f"spinner{number}" for number in range(SPINNERS)]
        for name in names:
            cluster.create_vm(name, "probe")
        for name in names:
            cluster.send(name, "spin", patience=5)
        return median_reply_ms(cluster, f"beside {SPINNERS} spinners", requests=60) <= MOST_SLOWDOWN * usual


if __name__ == "__main__":
    sys.exit(in_scratch_folder(compare))
