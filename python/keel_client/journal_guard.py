"""Keeps a journal to one process, where SQLite's own lock does not.

A process loses that lock when it closes any descriptor of the file, as after making a backup. A forked child
inherits the connection, and closing it there would undo the transaction that the parent has open.
"""

import os
import sys
import threading
from collections.abc import Callable

if sys.platform != "win32":  # Windows has neither trap.
    import fcntl


class Guard:
    """`settle` ends the open transaction and `let_go` closes the connection. Use both under `lock`."""

    def __init__(self, settle: Callable[[], None], let_go: Callable[[], None]) -> None:
        self.settle = settle
        self.let_go = let_go
        self.lock = threading.RLock()
        self.descriptor: int | None = None

    def hold(self, file: str) -> None:
        """Under `no_fork`. Raises BlockingIOError if another guard holds the file."""
        descriptor = os.open(f"{file}-lock", os.O_CREAT | os.O_RDWR, 0o600)
        try:
            if sys.platform != "win32":
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            os.close(descriptor)
            raise
        self.descriptor = descriptor
        holding.add(self)

    def release(self) -> None:
        with no_fork:
            if self.descriptor is not None and sys.platform != "win32":
                fcntl.flock(self.descriptor, fcntl.LOCK_UN)  # A child that has yet to exec shares it.
            self.forget()

    def forget(self) -> None:
        if self.descriptor is not None:
            os.close(self.descriptor)
            self.descriptor = None
            holding.remove(self)


holding: set[Guard] = set()
no_fork = threading.RLock()


def before_fork() -> None:
    no_fork.acquire()
    for guard in holding:
        guard.lock.acquire()
        guard.settle()


def after_fork(in_child: bool) -> None:
    for guard in list(holding):
        if in_child:
            guard.let_go()
            guard.forget()
        guard.lock.release()
    no_fork.release()


if sys.platform != "win32":
    os.register_at_fork(before=before_fork, after_in_parent=lambda: after_fork(False),
                        after_in_child=lambda: after_fork(True))
