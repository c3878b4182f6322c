"""Known issues with deletes."""

import pytest

from open_bugs import open_bug
from test_pending_output import delete_in_doubt


@open_bug("a VM stays paused while the lease store cannot say whether its delete took effect")
@pytest.mark.network_faults
def test_a_vm_runs_on_after_a_delete_that_lost_the_lease_store(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    primary = delete_in_doubt(c)
    answer = c.call("PUT", "/v1/vms/counter/inbox/branch/1", b"count", via=[primary], patience=10, timeout=0)
    assert answer.status == 200
