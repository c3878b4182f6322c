"""An ordinary service keeps its books through restarts and rollouts, with faults in the middle of them."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BUILD, Cluster
from keel_client import KeelError
from independent.till import ABANDONED, TESTS, Till

REFUSED = 3


@pytest.fixture
def till(start_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Till]:
    subprocess.run([TESTS.parent / "examples/python/make-root", tmp_path / "root"], check=True)
    yield Till(start_cluster(stand_ins=True), tmp_path)
    shutil.rmtree(tmp_path / "root")


def test_the_ledger_the_replies_and_the_bank_agree(till: Till) -> None:
    cluster = till.cluster
    assert till.apply(1) == 0

    def primary_in_a_restart() -> str:
        early = (None, "rehearsing")
        vm = cluster.wait_for_vm(till.name, lambda vm: vm["restarting"] not in early, timeout=90)
        return str(vm["primary"])

    with till.under_load(), ThreadPoolExecutor(1) as operator:
        # The stall keeps the restart in its later phases, for the fault to meet it there.
        for fault, release, command in [
                ("kill", 2, lambda: till.apply(2)),
                ("pause", 1, lambda: till.keel("vm", "restart", till.name, "--back")),
                ("move", 3, lambda: till.restart(3))]:
            cluster.wait_until_protected(till.name)
            cluster.bank("stall", seconds=3600)
            done = operator.submit(command)
            host = primary_in_a_restart()
            if fault == "move":
                other = next(name for name in cluster.hosts if name != host)
                cluster.keel("vm", "move", till.name, to=other, no_wait=True)
            else:
                cluster.dev(fault, host)
                time.sleep(1)
                cluster.dev("restart" if fault == "kill" else "resume", host)
            cluster.bank("stall", seconds=0)
            assert done.result() == 0
            till.assert_runs(release)
        assert till.restart(4, "exits after its rehearsal") == REFUSED
        till.assert_runs(3)
        assert till.apply(5, "500s") == REFUSED
        till.assert_runs(3)
        assert not till.abandoned()

        cluster.bank("stall", seconds=3)
        cluster.wait_for_vm(till.name, lambda vm: vm["open_requests"])
        till.crash()
        till.assert_runs(3)
    till.judge()


def test_a_request_that_is_lost_in_a_failover_does_not_keep_the_program_from_ending(till: Till) -> None:
    """Python polls its listener, and then accepts with a call that blocks."""
    cluster = till.cluster
    assert till.apply(1, variables='ONE_THREAD = "1"') == 0
    till.pay()
    host = cluster.wait_until_protected(till.name)["primary"]
    cluster.bank("stall", seconds=3600)
    with ThreadPoolExecutor(1) as client:
        paying = client.submit(till.pay, seconds=2)
        cluster.wait_for_vm(till.name, lambda vm: vm["open_requests"])
        with pytest.raises(KeelError):  # Its client gives up.
            cluster.api([host], patience=1).once("PUT", f"/v1/vms/{till.name}/inbox/impatient/1")
        cluster.wait_for_vm(till.name, lambda vm: vm["swaps_issued"] == 2)  # Its checkpoint has the backlog.
        cluster.dev("kill", host)
        cluster.bank("stall", seconds=0)
        assert paying.result() != ABANDONED
    cluster.dev("restart", host)
    till.judge()


def test_a_release_with_a_lock_file_can_go_back(cluster: Cluster) -> None:
    """A rehearsal would find the running program's lock, which is the 9 in its first block."""
    steps = ["abort-on-block=9", "write=9", "save-on-term"]
    cluster.create_vm("vm", "starter", disk_mib=1, args=steps)
    cluster.keel("vm", "set", "vm", kind="worker")
    cluster.keel("vm", "restart", "vm", program=BUILD / "guests/starter", env="FEE=7", up_after=0)
    assert [cluster.send("vm", text) for text in ("variable FEE", "block")] == ["7", "9"]
    cluster.keel("vm", "restart", "vm", back=True)
    assert cluster.send("vm", "variable FEE") == "0"
