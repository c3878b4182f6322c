#!/usr/bin/env python3
"""Runs shortened copies of the main workloads, and prints a line of figures for each.

docs/performance.md has the results. To compare two builds, run this with each one's --keel in turn.
A line has the p50 and p99 of all instructions in ms, the cores, the workload's own figures, and then
"ok" or the counts that should have been 0. The files' limits are not judged.
"""

import argparse
import json
import subprocess
import tempfile
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"
MUST_BE_ZERO = ("lost", "duplicated", "violations", "needless_failovers", "resent", "undecided", "unanswered",
                "unsettled")
COMMON = ("all_p50_ms", "all_p99_ms", "cpu_cores")
TIMEOUT_S = 70

Table = dict[str, Any]


@dataclass
class Cut:
    """How a file is shortened. A table of changes applies to all of an array's tables, a list to one each."""
    file: str
    seconds: float
    figures: str = ""
    changes: Table = field(default_factory=dict)
    on_disk: bool = False


# These guests do no bulk work, so filling them would only take time.
LIGHT = {"class": {"filled": 0.05}}
THREE_HOSTS = {"cluster": {"hosts": 3, "racks": 3}}
COSTS = "background_done net_bytes disk_bytes"
CUTS = {
    "steady": Cut("steady", 10, "floor_p99_ms", {"spike": {"at_s": 5}}),
    "paying-writers": Cut("paying-writers", 9, "background_done",
                          {"fault": [{"at_s": 0.5, "for_s": 3.5}, {"at_s": 5, "for_s": 3.5}]}),
    "dense": Cut("dense", 6, "background_done"),
    "peak": Cut("peak", 4, "", LIGHT),
    "burst": Cut("burst", 4, "burst_s burst_p99_ms neighbour_p99_ms", {"burst": {"at_s": [1]}}),
    "mixed-day": Cut("mixed-day", 10, "class_p99_ms burst_s outage_s background_done",
                     {"spike": {"at_s": 0, "ramp_s": 1, "for_s": 8}, "burst": {"at_s": 1},
                      "fault": {"at_s": 7, "for_s": 2}}),
    "national": Cut("national", 3, "best_per_s", LIGHT),
    "site": Cut("site", 7, "outage_s", {"fault": {"at_s": 2, "for_s": 4}}),
    "busy-links": Cut("busy-links", 6, "background_done"),
    "busy-disks": Cut("busy-disks", 6, "background_done"),
    "brownout": Cut("brownout", 8, "background_done", {"fault": {"at_s": 1, "for_s": 5}}),
    "gateway": Cut("gateway", 4, "best_per_s", LIGHT),
    "gateway-10k": Cut("gateway-10k", 4, "best_per_s", LIGHT),
    "flood": Cut("flood", 16, "class_p99_ms best_per_s overload goodput_kept after_backlog_p99_ms",
                 LIGHT | {"spike": {"at_s": 1}}),
    "peak-http1": Cut("peak", 4, "", LIGHT | {"clients": {"http": "1.1"}}),
    # Linux counts no writes to a file system in RAM.
    "sizing-usual": Cut("sizing-usual", 8, COSTS, THREE_HOSTS | {"class": {"count": 12}}, on_disk=True),
    "sizing-busy": Cut("sizing-busy", 8, COSTS, THREE_HOSTS | {"class": {"count": 6}}, on_disk=True),
}


def as_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(as_toml, value)) + "]"
    return json.dumps(value)


def shortened(cut: Cut) -> str:
    workload = tomllib.loads((WORKLOADS / f"{cut.file}.toml").read_text())
    workload |= {"warmup_s": 2, "duration_s": cut.seconds, "drain_s": 15, "hold": {}}
    for key, change in cut.changes.items():
        found = workload.setdefault(key, {})
        for index, table in enumerate(found if isinstance(found, list) else [found]):
            table.update(change[index] if isinstance(change, list) else change)
    return "".join(f"{key} = {as_toml(value)}\n" for key, value in workload.items())


def brief(value: Any) -> str:
    if isinstance(value, dict):
        return ",".join(f"{key}:{brief(each)}" for key, each in value.items())
    if value is None:
        return "-"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def summary(report: Table, keys: list[str]) -> str:
    figures = [brief(report.get(key)) for key in keys]
    broken = [f"{key}={report[key]}" for key in MUST_BE_ZERO if report[key] != 0]
    return " ".join(figures + (broken + [finding[:100] for finding in report["findings"][:1]] or ["ok"]))


def run(cut: Cut, options: argparse.Namespace) -> str:
    with tempfile.TemporaryDirectory(dir=options.disk if cut.on_disk else options.ram) as folder:
        file = Path(folder, "workload.toml")
        file.write_text(shortened(cut))
        done = subprocess.run(["timeout", "--kill-after=10", str(TIMEOUT_S), options.keel, "bench", str(file),
                               "--json", "--seed", str(options.seed), "--dir", folder],
                              capture_output=True, text=True, errors="replace")
    report = json.loads(done.stdout or "{}")
    if "violations" not in report:
        return f"FAILED with {done.returncode}: {(done.stdout or done.stderr)[-80:]!r}"
    return summary(report, [*COMMON, *cut.figures.split()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(CUTS), help=f"default: {' '.join(CUTS)}")
    parser.add_argument("--keel", default="build/bin/keel")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ram", default="/dev/shm", help="the folder for the data")
    parser.add_argument("--disk", default="/var/tmp", help="the one for runs that count the bytes written")
    parser.add_argument("--within", type=float, default=3600, help="seconds after which no run begins")
    options = parser.parse_args()
    deadline = time.monotonic() + options.within
    for name in options.names:
        began = time.monotonic()
        try:
            line = run(CUTS[name], options) if began < deadline else "left out"
        except (OSError, ValueError, KeyError) as error:  # The other workloads are still worth their time.
            line = f"FAILED: {error!r:.80}"
        print(f"{name} {line} ({time.monotonic() - began:.0f} s)", flush=True)


if __name__ == "__main__":
    main()
