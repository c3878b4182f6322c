"""Hosts that lack the processors or the memory to run a VM well, while others have them."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event

import pytest

from harness import Teller, tally, wait_for
from harness.processes import children_of

MEMBERS = ["h1", "h2", "h3"]
AMPLE_S = 10


@contextmanager
def starved(pid):
    """The process runs for 4 ms in every 100."""
    over = Event()

    def starve():
        with suppress(ProcessLookupError):
            while not over.is_set():
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.096)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.004)
    with ThreadPoolExecutor() as pool:
        pool.submit(starve)
        try:
            yield
        finally:
            over.set()


@pytest.mark.network_faults
@pytest.mark.timed
def test_a_vm_leaves_a_starved_host_while_another_bank_is_down(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    c.add_settings(f'\n[outlets.london]\naddresses = ["{c.ip("bank")}:7502"]\n')  # Nothing listens there.
    primary = c.create_vm("teller")["primary"]
    others = [host for host in c.hosts if host != primary]

    def pays_from_another_host():
        c.send("teller", f"settle {next(c.numbers)} paid", via=others, timeout=AMPLE_S)
        return c.vm("teller", others)["primary"] in others

    c.send("teller", "settle first paid")
    with starved(c.server(primary)["pid"]):
        wait_for(pays_from_another_host, f"the VM to leave {primary}", AMPLE_S)


def test_a_vm_leaves_a_host_that_keeps_killing_its_runner(cluster):
    """So Linux does when the host is short of memory. Each runner works until then."""
    cluster.create_vm("teller", hosts=MEMBERS)
    with Teller(cluster, "teller") as teller:
        for kills in range(1, 4):
            teller.wait_for_progress(20)
            os.kill(children_of(cluster.servers["h1"]["pid"])[0], signal.SIGKILL)
            wait_for(lambda: len(cluster.events(kind="runner_failed")) == kills, "the runner to be missed")
        cluster.wait_for_vm("teller", lambda vm: vm["primary"] in MEMBERS[1:], timeout=AMPLE_S)
        teller.wait_for_progress(20)
    assert tally(cluster, teller).exactly_once()
