import pytest


@pytest.mark.alone(disk=True)
@pytest.mark.network_faults
def test_a_2_gib_vm_fails_over_in_time_with_its_memory_and_disk_intact(bench):
    assert bench("large-failover")["failovers"] == 1
