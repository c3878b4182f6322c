"""Prints where a run's time went, as Markdown tables. The machines' clocks must agree within about 50 ms."""

import argparse
import dataclasses
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from fleet.usage import Machine, Usage

Record = dict[str, Any]

MARKS = [0.5, 0.9, 1.0]
TAKEOVER_STEPS = ["suspected", "claimed", "fenced", "settled", "resumed"]
MUCH_STOLEN = 0.15
LITTLE_IDLE = 0.1
LATE_HEIRS = 10


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)), 1) - 1]


def table(title: str, heads: list[str], rows: Iterable[list[str]]) -> None:
    print("|", " | ".join([title, *heads]), "|\n" + "|---" * (len(heads) + 1) + "|")
    for row in rows:
        print("|", " | ".join(row), "|")
    print()


def time_of(record: Record, step: str) -> float:
    return math.inf if record[step] is None else float(record[step])


def wait(instruction: Record) -> float:
    return time_of(instruction, "decided") - time_of(instruction, "scheduled")


class Run:
    def __init__(self, records: Path, samples: Path) -> None:
        self.records: defaultdict[str, list[Record]] = defaultdict(list)
        with records.open() as lines:
            for record in map(json.loads, lines):
                self.records[record["record"]].append(record)
        self.facts = self.records["run"][0]
        origin = self.facts["origin_unix_s"]
        self.machines = {file.stem: Machine(file, origin) for file in samples.glob("*.csv")}

    def print_usage(self, hosts: Iterable[str], start: float, end: float) -> None:
        used = [self.machines[host].usage(start, end) for host in hosts]
        others = [self.machines[name].usage(start, end) for name in ("bank", "bench")]
        members = [machine.usage(start, end) for name, machine in self.machines.items()
                   if name.startswith("lease")]
        others.append(min(members, key=lambda usage: usage.idle))

        def row(name: str) -> list[str]:
            values = [getattr(usage, name) for usage in used]
            shown = [statistics.fmean(values), percentile(values, 0.9), max(values)]
            shown += [getattr(usage, name) for usage in others]
            style = ".1f" if name == "sent_mb_s" else ".0%"
            return [name.replace("_", " "), *(format(value, style) for value in shown)]

        table(f"From {start:.1f} to {end:.1f} s",
              ["Hosts' mean", "90%", "Most", "Bank", "Generator", "The busiest lease member"],
              (row(field.name) for field in dataclasses.fields(Usage)))

    def print_waits(self, start: float, end: float) -> None:
        due = [each for each in self.records["instruction"] if start <= each["scheduled"] < end]
        by_host = defaultdict(list)
        for each in due:
            by_host[each["primary"]].append(wait(each))
        rows = {f"Until {step}": [time_of(each, step) - each["scheduled"] for each in due]
                for step in ("sent", "decided", "answered")}
        rows["Each host's median wait"] = [percentile(waits, 0.5) for waits in by_host.values()]
        rows["Each host's p99"] = [percentile(waits, 0.99) for waits in by_host.values()]
        table(f"{len(due) / (end - start):,.0f} a second, in ms", ["Half", "90%", "99%", "Last"],
              ([name, *(f"{percentile(values, share) * 1e3:.1f}" for share in (0.5, 0.9, 0.99, 1))]
               for name, values in rows.items()))
        stages = self.facts["mean_wait"]
        table("The whole run's mean wait at the primary", list(stages),
              [["ms", *(f"{seconds * 1e3:.2f}" for seconds in stages.values())]])
        self.print_usage(self.facts["hosts"], start, end)
        self.print_causes(due)

    def print_causes(self, due: list[Record]) -> None:
        """Each gets the first cause that fits. The typical ones show how often one fits by chance."""
        def starved(name: str, each: Record) -> bool:
            return during(name, each).stolen >= MUCH_STOLEN

        def full(name: str, each: Record) -> bool:
            return during(name, each).idle <= LITTLE_IDLE

        def during(name: str, each: Record) -> Usage:
            return self.machines[name].usage(each["scheduled"], time_of(each, "decided"))

        def backups(each: Record) -> list[str]:
            return [host for host in each["members"] if host != each["primary"]]

        causes: dict[str, Callable[[Record], bool]] = {
            "The generator was late for half of it":
                lambda each: time_of(each, "sent") - time_of(each, "scheduled") > wait(each) / 2,
            "The hypervisor took the primary's cores": lambda each: starved(each["primary"], each),
            "The primary's cores were full": lambda each: full(each["primary"], each),
            "Both backups lacked cores":
                lambda each: all(starved(name, each) or full(name, each) for name in backups(each)),
            "The bank or the generator lacked cores":
                lambda each: any(starved(name, each) or full(name, each) for name in ("bank", "bench")),
            "None of these": lambda each: True}
        ordered = sorted(due, key=wait)
        count = max(len(ordered) // 100, 1)
        groups = [ordered[-count:], ordered[len(ordered) // 2:][:count]]
        found = [Counter(next(name for name, fits in causes.items() if fits(each)) for each in group)
                 for group in groups]
        table("Why", ["The slowest 1%", "The 1% at the median"],
              ([name, *(f"{tally[name] / count:.0%}" for tally in found)] for name in causes))

    def print_failover(self, fault: Record) -> None:
        start, end = fault["at"], time_of(fault, "healed")
        steps: defaultdict[tuple[str, str], dict[str, float]] = defaultdict(dict)
        heirs: dict[str, str] = {}
        for event in sorted(self.records["event"], key=lambda event: time_of(event, "at")):
            if start <= event["at"] < end and event["kind"] in TAKEOVER_STEPS and event["vm"] not in heirs:
                steps[event["vm"], event["host"]][event["kind"]] = event["at"] - start
                if event["kind"] == "resumed":
                    heirs[event["vm"]] = event["host"]
        taken = {vm: steps[vm, host] for vm, host in heirs.items() if "suspected" in steps[vm, host]}
        if not taken:
            return
        # A VM that nobody asked before it resumed has no time of payment that says anything about Keel.
        for each in self.records["instruction"] + self.records["probe"]:
            times = taken.get(each["vm"])
            if times and 0 <= time_of(each, "sent") - start <= times["resumed"]:
                times["paid"] = min(times.get("paid", math.inf), time_of(each, "decided") - start)
        ended = {vm: times.get("paid", times["resumed"]) for vm, times in taken.items()}

        def row(step: str) -> list[str]:
            of_vms = {vm: times[step] for vm, times in taken.items() if step in times}
            of_heirs = {heirs[vm]: of_vms[vm] for vm in sorted(of_vms, key=lambda vm: of_vms[vm])}
            marks = [percentile(times.values(), share) for times in (of_vms, of_heirs) for share in MARKS]
            return [step, str(len(of_vms)), *(f"{seconds:.2f}" for seconds in marks)]

        shares = Counter(heirs[vm] for vm in taken)
        reached = [step for step in [*TAKEOVER_STEPS, "paid"] if any(step in each for each in taken.values())]
        table(f"Seconds after the loss of {len(fault['servers'])} hosts, on {len(shares)} heirs",
              ["VMs", "Half of the VMs", "90%", "Last", "Half of the heirs", "90%", "Last"],
              map(row, reached))
        self.print_usage(shares, start, min(start + percentile(ended.values(), 0.9), end))

        def late_row(vm: str) -> list[str]:
            usage = self.machines[heirs[vm]].usage(start, start + ended[vm])
            times = [f"{taken[vm][step]:.2f}" if step in taken[vm] else "" for step in reached]
            return [heirs[vm], str(shares[heirs[vm]]), *times, f"{usage.idle:.0%}", f"{usage.stolen:.0%}"]

        last_of_heir = {heirs[vm]: vm for vm in sorted(ended, key=lambda vm: ended[vm])}
        latest = sorted(last_of_heir.values(), key=lambda vm: -ended[vm])[:LATE_HEIRS]
        table("The last heirs", ["Its VMs", *reached, "Idle", "Stolen"], map(late_row, latest))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="from keel check --records")
    parser.add_argument("samples", type=Path,
                        help="a folder with each hN.csv and leaseN.csv, bank.csv and bench.csv")
    parser.add_argument("--between", nargs=2, type=float, required=True, metavar="S",
                        help="a stretch of the run with a steady load and no fault")
    options = parser.parse_args()
    run = Run(options.records, options.samples)
    run.print_waits(*options.between)
    for fault in run.records["fault"]:
        if fault["kind"] != "silence":
            run.print_failover(fault)


if __name__ == "__main__":
    main()
