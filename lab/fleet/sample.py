"""Writes what this machine has done so far, ten times a second, as lines of CSV. It needs only Python."""

import argparse
import sys
import time
from pathlib import Path

PERIOD_S = 0.1
# In the order of /proc/stat, in hundredths of a second.
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
COLUMNS = ["unix_s", *CPU_STATES, "sent_bytes", "disk_busy_ms", "main_ran_us", "main_queued_us"]


def line_with(file: str, word: str) -> list[str]:
    """The fields that follow `word` in its line."""
    for fields in map(str.split, Path(file).read_text().replace(":", " ").splitlines()):
        if word in fields:
            return fields[fields.index(word) + 1:]
    sys.exit(f"{file} has no {word}")


def main_thread(pid_file: Path) -> list[int]:
    """How long a server's first thread has run, and waited for a core. Zeros while there is no server."""
    try:
        started = pid_file.read_text().strip()
        # A daemon is the child of its supervisor.
        children = Path("/proc", started, "task", started, "children").read_text().split()
        times = Path("/proc", [started, *children][-1], "schedstat").read_text().split()
    except OSError:
        return [0, 0]
    return [int(nanoseconds) // 1000 for nanoseconds in times[:2]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--interface", required=True, help="such as eth0")
    parser.add_argument("--disk", required=True, help="such as sda")
    parser.add_argument("--pid-file", type=Path, required=True, help="of the machine's daemon or bank")
    options = parser.parse_args()
    print(*COLUMNS, sep=",")
    for _ in range(round(options.seconds / PERIOD_S)):
        print(f"{time.time():.3f}", *line_with("/proc/stat", "cpu")[:len(CPU_STATES)],
              line_with("/proc/net/dev", options.interface)[8], line_with("/proc/diskstats", options.disk)[9],
              *main_thread(options.pid_file), sep=",", flush=True)
        time.sleep(PERIOD_S - time.time() % PERIOD_S)


if __name__ == "__main__":
    main()
