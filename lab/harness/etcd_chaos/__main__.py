import argparse
import sys
from pathlib import Path

from harness import etcd_chaos
from harness.cluster import Cluster
from harness.etcd_chaos.judge import judge
from harness.etcd_chaos.run import run
from harness.program import in_scratch_folder, say


def check(folder: Path, options: argparse.Namespace) -> bool:
    with Cluster.start(folder, etcd_outlet=True) as cluster:
        record = run(cluster, options.seconds, options.seed, options.per_s, say)
        failovers = len(cluster.events(kind="claimed", detail="failover"))
    problems = judge(record.instructions, record.writes)
    settled = sum(one.reply.startswith("settled") for one in record.instructions)
    longest = max(one.answered_s - one.sent_s for one in record.instructions)
    say(f"{len(record.faults)} faults and {failovers} failovers; {len(record.instructions)} instructions, of "
        f"which {settled} swapped; the longest wait was {longest:.1f} s")
    for kind, found in problems.items():
        say(f"{len(found)} {kind}, such as: {found[0]}")
    say("A promise was broken" if problems else "By etcd's history, each instruction was decided just once")
    slow = [pace for pace in record.paces if pace.slow()]
    for pace in slow:
        say(f"The outlet is slow: {pace}")
    return not problems and not slow


def main() -> int:
    parser = argparse.ArgumentParser("keel-etcd-chaos", description=etcd_chaos.__doc__)
    parser.add_argument("--seconds", type=float, default=0, help="by default, until each fault has run")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults and the instructions")
    parser.add_argument("--per-s", type=int, default=400, choices=range(1, 2001), metavar="1..2000",
                        help="instructions a second")
    options = parser.parse_args()
    return in_scratch_folder(lambda folder: check(folder, options))


sys.exit(main())
