"""What the programs that run a cluster of their own have in common."""

import signal
import time
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from harness import network

START = time.monotonic()


def say(text: str) -> None:
    print(f"[{time.monotonic() - START:5.1f} s] {text}", flush=True)


def in_scratch_folder(passes: Callable[[Path], bool]) -> int:
    """Returns the exit code."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    network.leave_the_machines_network()  # Where that is allowed, a killed host sends its peers no reset.
    try:
        with TemporaryDirectory(prefix="keel-") as folder:
            return 0 if passes(Path(folder)) else 1
    except KeyboardInterrupt:
        return 130
