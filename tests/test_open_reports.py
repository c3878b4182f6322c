"""Known issues with what commands and alerts tell an operator."""

import time

import pytest

from open_bugs import open_bug
from test_damaged_disks import MEMBERS

pytestmark = pytest.mark.network_faults


@open_bug("hosts that are cut from two of a VM's hosts call it paused while it runs", race=True)
def test_a_vm_that_runs_beyond_a_cut_is_not_called_paused(start_cluster):
    cluster = start_cluster(hosts=5)
    cluster.create_vm("teller", hosts=MEMBERS)
    for host in ("h1", "h2"):
        cluster.dev("partition", host, from_=["h3", "h4", "h5"])
    end = time.monotonic() + 10
    while time.monotonic() < end:
        states = [vm["state"] for vm in cluster.get("/v1/vms", via=["h4"], patience=10)["vms"]]
        cluster.send("teller", "count", via=["h1"])
        assert states != ["paused"]
        time.sleep(0.5)
