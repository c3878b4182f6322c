"""What a machine did between two times, from the lines of sample.py."""

import bisect
import csv
from dataclasses import dataclass
from pathlib import Path

from fleet.sample import CPU_STATES


@dataclass(frozen=True)
class Usage:
    """The first six are shares of all the machine's cores, and add up to 1."""

    computing: float
    kernel: float
    interrupts: float  # Nearly all of it is the network's.
    awaiting_disk: float
    stolen: float  # By the hypervisor.
    idle: float
    sent_mb_s: float
    disk_busy: float
    main_running: float  # The server's first thread, which is the core in keeld.
    main_queued: float


class Machine:
    def __init__(self, samples: Path, origin_unix_s: float) -> None:
        with samples.open() as lines:
            whole = [row for row in csv.DictReader(lines) if None not in row.values()]
        self.samples = [{name: float(value) for name, value in row.items()} for row in whole]
        self.times = [sample["unix_s"] - origin_unix_s for sample in self.samples]

    def usage(self, start: float, end: float) -> Usage:
        """Over the shortest stretch of samples that covers these times, which are on the run's clock."""
        first = min(max(bisect.bisect_right(self.times, start) - 1, 0), len(self.times) - 2)
        last = min(max(bisect.bisect_left(self.times, end), first + 1), len(self.times) - 1)
        grew = {name: max(self.samples[last][name] - value, 0) for name, value in self.samples[first].items()}
        ticks = max(sum(grew[state] for state in CPU_STATES), 1)
        seconds = grew["unix_s"]
        return Usage(
            computing=(grew["user"] + grew["nice"]) / ticks,
            kernel=grew["system"] / ticks,
            interrupts=(grew["irq"] + grew["softirq"]) / ticks,
            awaiting_disk=grew["iowait"] / ticks,
            stolen=grew["steal"] / ticks,
            idle=grew["idle"] / ticks,
            sent_mb_s=grew["sent_bytes"] / 1e6 / seconds,
            disk_busy=grew["disk_busy_ms"] / 1e3 / seconds,
            main_running=grew["main_ran_us"] / 1e6 / seconds,
            main_queued=grew["main_queued_us"] / 1e6 / seconds)
