"""A store whose sweep cannot keep up with one guest."""

import time
from contextlib import suppress

import pytest

from harness import Teller

MEMBERS = ["h1", "h2", "h3"]


@pytest.mark.alone
def test_one_guests_small_changes_do_not_silence_its_neighbour(start_cluster):
    cluster = start_cluster(hosts=3, stand_ins=True)
    cluster.create_vm("writer", guest="probe", memory_mib=1000, hosts=MEMBERS)
    cluster.create_vm("teller", hosts=["h2", "h3", "h1"])
    parts = range(0, 200_000, 8000)
    for first in parts:
        cluster.send("writer", f"scribble {first} {first + 8000} 1 4096 1", patience=30)
    cluster.dev("slow-disk", *MEMBERS, mib_per_s=40)
    with Teller(cluster, "teller") as teller:
        end = time.monotonic() + 80
        while time.monotonic() < end and teller.longest_wait_s() < 1.5:
            turn = next(cluster.numbers)
            first = parts[turn % len(parts)]
            with suppress(TimeoutError):
                cluster.send("writer", f"scribble {first} {first + 8000} 1 900 {turn}", patience=30)
        cluster.dev("heal")
    assert teller.longest_wait_s() < 1.5
