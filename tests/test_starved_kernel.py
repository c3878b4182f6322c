"""A service's kernel waits for memory, and loses nothing meanwhile."""

import subprocess

import pytest

from harness import BUILD
from test_languages import GO, SOURCES, output
from test_services import Service

KERNEL_BASE = 0x3e000120000


def test_no_failed_allocation_loses_or_repeats_a_swap(steady_cluster, tmp_path):
    output("cc", "-O2", "-static", "-o", tmp_path / "starved", SOURCES / "starved.c")
    symbols = output("nm", BUILD / "guest/keel-service-kernel").split()
    faults = KERNEL_BASE + int(symbols[symbols.index("keel_heap_faults") - 2], 16)
    service = Service(steady_cluster, tmp_path / "starved", "--", faults)
    replies = [service.ask() for _ in range(300)]
    assert [(reply.status, int(reply.body[:4])) for reply in replies] == [(200, n) for n in range(300)]
    assert service.swaps_issued() == 300
    assert (replies[0].body[4:], replies[-1].body[4:]) == (b"1", b"0"), "the faults must pass over every step"


@pytest.mark.parametrize("memory", [32, 64])
def test_go_goes_on_when_its_kernels_heap_is_full(tmp_path, memory):
    output(GO, "build", "-o", tmp_path / "hoarder", SOURCES / "hoarder.go")
    command = [BUILD / "bin/keel", "run", "--program", tmp_path / "hoarder", "--memory", str(memory)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0 and "went on" in done.stdout + done.stderr, done
