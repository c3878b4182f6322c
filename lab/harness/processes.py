"""What /proc says about a process."""

from pathlib import Path


def stat_fields(pid: int) -> list[str]:
    """Those after the name; empty once the process has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def state_of(pid: int) -> str | None:
    """A letter, such as T for stopped; None for a process that has ended."""
    fields = stat_fields(pid)
    return fields[0] if fields and fields[0] != "Z" else None


def parent_of(pid: int) -> int:
    return int(stat_fields(pid)[1])


def cpu_ticks(pid: int) -> int:
    return sum(map(int, stat_fields(pid)[11:13]))


def children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for children in lists for child in children.read_text().split()]
