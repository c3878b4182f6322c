#!/usr/bin/env python3
"""Runs workloads at their files' own length, and prints a line of figures for each.

docs/performance.md has the results. To compare two builds, run this with each one's --keel in turn.
A line has the p50 and p99 of all instructions in ms, the cores, the best second's instructions, the
checkpoints a second, the share of bulk work done, the outage, and "ok" or the counts that should have been 0.
The files' limits are not judged.
"""

import argparse
import collections
import contextlib
import json
import re
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from short_runs import COMMON, brief, summary

FIGURES = [*COMMON, "best_per_s", "checkpoints_per_s", "background_done", "outage_s"]
PROGRESS = re.compile(r"\s*([\d.]+) s\s+(\d+) answered")
LEAST_SHOWN = 0.015  # Of all threads' time.


def threads_under(process: str) -> Iterator[Path]:
    with contextlib.suppress(OSError):  # It may end meanwhile.
        for thread in Path("/proc", process, "task").iterdir():
            yield thread
            for child in (thread / "children").read_text().split():
                yield from threads_under(child)


@dataclass
class Sample:
    answered: int
    threads: dict[Path, tuple[str, int]]  # Each one's name, and the ns that it has run.

    @staticmethod
    def take(process: int, answered: int) -> "Sample":
        threads = {}
        for thread in threads_under(str(process)):
            with contextlib.suppress(OSError):
                name = (thread / "comm").read_text().strip().removeprefix("keel-")
                threads[thread] = name, int((thread / "schedstat").read_text().split()[0])
        return Sample(answered, threads)


def costs(first: Sample, last: Sample) -> str:
    spent = collections.Counter[str]()
    for thread, (name, ns) in last.threads.items():
        spent[name] += ns - first.threads.get(thread, (name, 0))[1]
    shown = {name: ns for name, ns in spent.most_common() if ns >= LEAST_SHOWN * spent.total()}
    answered = max(last.answered - first.answered, 1)
    return brief({name: ns / 1000 / answered for name, ns in ({"all": spent.total()} | shown).items()})


def run(file: Path, options: argparse.Namespace) -> str:
    duration = tomllib.loads(file.read_text())["duration_s"]
    samples = []
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, tempfile.TemporaryFile("w+") as output:
        command = [options.keel, "bench", str(file), "--json", "--seed", str(options.seed), "--dir", folder]
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as bench:
            for line in bench.stderr or ():
                if options.threads and (found := PROGRESS.match(line)) and float(found[1]) < duration + 0.5:
                    samples.append(Sample.take(bench.pid, int(found[2])))
        output.seek(0)
        report = json.loads(output.read() or "{}")
    if "violations" not in report:
        return f"FAILED with {bench.returncode}: {report}"
    return summary(report, FIGURES) + (f" | {costs(samples[0], samples[-1])}" if samples else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--keel", default="build/bin/keel")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", default="/dev/shm", help="the folder for the data")
    parser.add_argument("--threads", action="store_true",
                        help="add the µs that each kind of thread takes for an answer, the bench's own too")
    options = parser.parse_args()
    for file in options.files:
        print(file.stem, run(file, options), flush=True)


if __name__ == "__main__":
    main()
