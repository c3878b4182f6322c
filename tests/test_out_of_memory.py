"""A program whose memory runs out inside a system call ends as one that is killed."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_for
from open_bugs import open_bug
from test_hasty_service import expect_swaps, program  # noqa: F401
from test_restart import STARTER, keel, started
from test_services import Service
from test_waiting_work import stalled_bank


@pytest.mark.parametrize("call", ["read", "draw", "remap", pytest.param("pipes", marks=open_bug(
    "waiting-swaps-vanish-when-the-program-ends, when the kernel's own buffers take the last page"))])
def test_the_swaps_that_wait_for_room_are_made(cluster, program, call):  # noqa: F811
    service = Service(cluster, program, "--memory", 16)
    with ThreadPoolExecutor() as client, stalled_bank(cluster):
        client.submit(service.put, path=f"/{call}/1500")
        wait_for(lambda: keel(cluster, "vm", "logs", service.name).stdout, "the program to end")
    assert "ran out of memory" in keel(cluster, "vm", "logs", service.name).stdout
    assert cluster.wait_for_vm(service.name, lambda vm: vm["exit"])["swaps_issued"] == 1500
    expect_swaps(service, 1500)


def test_no_robust_mutex_stays_locked(shared_cluster, tmp_path):
    shutil.copy(STARTER, tmp_path / "app")
    started(shared_cluster, "create", "locks", "--root", tmp_path, "--disk", 32, "--", "lock", program="/app")
    shared_cluster.call("PUT", "/v1/vms/locks/inbox/desk/1", b"do outgrow=read")
    assert "ran out of memory" in keel(shared_cluster, "vm", "logs", "locks").stdout
    started(shared_cluster, "restart", "locks", "--up-after", 0, program="/app")
    assert shared_cluster.send("locks", "count") == "1"
