"""Times requests to a `settle` guest, in the cluster that the usual profile names.

    python3 python/speed.py VM FOLDER_FOR_JOURNALS
"""

import secrets
import sys
import time
from collections import deque
from concurrent.futures import Future
from pathlib import Path
from tempfile import TemporaryDirectory

from keel_client import Client

SECONDS = 3


def rate(vm: str, in_flight: int, journal: Path | None) -> float:
    with Client() as client:
        inbox = client.inbox(vm, "speed", journal=journal, in_flight=in_flight)
        futures: deque[Future[bytes]] = deque()
        start, settled = time.monotonic(), 0
        while (sending := time.monotonic() < start + SECONDS) or futures:
            if sending and len(futures) < in_flight:
                key = secrets.token_hex(8)
                futures.append(inbox.submit(f"settle {key} paid", key=key if journal else None))
            else:
                assert futures.popleft().result().startswith(b"settled")
                settled += 1
        return settled / (time.monotonic() - start)


def main(vm: str, parent: str) -> None:
    for in_flight in (1, 64, 256):
        with TemporaryDirectory(dir=parent) as folder:
            plain, journaled = (rate(vm, in_flight, file) for file in (None, Path(folder, "journal")))
        print(f"{in_flight} in flight: {plain:.0f} a second, {journaled:.0f} with a journal")


if __name__ == "__main__":
    main(*sys.argv[1:])
