"""Private networks, in which a cluster's links can fail and its crashes are silent.

`keel dev isolate` does this for a new process. These functions do it for the running one.
"""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def check(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def permitted() -> bool:
    """Whether this process is root in a user namespace of its own."""
    return Path("/proc/self/uid_map").read_text().split()[::2] == ["0", "1"]


def enter() -> None:
    """Moves this thread, and the threads and processes that it goes on to start, into a new network."""
    check(libc.unshare(CLONE_NEWNET))
    subprocess.run(["/bin/ip", "link", "set", "lo", "up"], check=True)


def leave_the_machines_network() -> bool:
    """Call it before any thread starts. False if the machine forbids user namespaces."""
    if not permitted():
        user, group = os.geteuid(), os.getegid()
        if libc.unshare(CLONE_NEWUSER) != 0:
            return False
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    enter()
    return True


@contextmanager
def fresh_network() -> Iterator[None]:
    """A network for one cluster; afterwards this thread is back in the one before."""
    with open("/proc/thread-self/ns/net") as before:
        enter()
        try:
            yield
        finally:
            check(libc.setns(before.fileno(), CLONE_NEWNET))
