"""Known issues that keep a VM from resuming."""

import time
from contextlib import suppress

import pytest

from harness import wait_for
from open_bugs import open_bug

pytestmark = pytest.mark.network_faults
MEMBERS = ["h1", "h2", "h3"]
PROMISED_S = 3
AMPLE_S = 10  # For what never comes while the bug lasts, so that a loaded machine is not the reason.


@open_bug("after a reboot of all its hosts, a VM waits for a dead bank that it never used", race=True)
def test_a_vm_that_made_no_swap_resumes_without_the_bank(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    c.create_vm("counter", guest="counter")
    confirmed = int(c.send("counter", "count"))
    c.dev("kill", "bank")
    c.dev("reboot", *c.hosts)
    for host in c.hosts:
        wait_for(lambda: c.call("GET", "/readyz", via=[host]).status == 200, f"{host} to be ready")
    c.wait_for_vm("counter", lambda vm: vm["state"] == "running", timeout=AMPLE_S)
    assert int(c.send("counter", "count")) == confirmed + 1


@open_bug("etcd's election timeout is too short for 50 ms on its members' links", race=True)
@pytest.mark.timed
def test_a_vm_fails_over_in_time_while_etcds_links_are_slow(start_cluster):
    c = start_cluster(hosts=3, racks=3, lease_members=3)
    c.create_vm("counter", guest="counter")
    for _ in range(3):  # Now and then an election succeeds.
        primary = c.wait_until_protected("counter", timeout=AMPLE_S)["primary"]
        others = [host for host in c.hosts if host != primary]
        confirmed = int(c.send("counter", "count"))
        c.dev("slow-net", "lease-store", delay_ms=50)
        time.sleep(3)  # Part of the fault: etcd has this long to lose its leader.
        c.dev("kill", primary)
        assert int(c.send("counter", "count", via=others, timeout=PROMISED_S)) == confirmed + 1
        c.dev("heal")


@open_bug("nothing shows that a survivor's open swap is the one that the bank applied", race=True)
@pytest.mark.no_stand_ins
def test_a_survivor_that_missed_a_move_goes_on_with_its_open_swap(start_cluster):
    """The bank has seen no other swap than the survivor's, so the force loses no payment."""
    c = start_cluster(hosts=3, racks=3, lease_members=1)
    c.create_vm("teller", hosts=MEMBERS)
    c.dev("kill", "h2")  # So that h3 has each commit.
    c.bank("behave", reply_ms=[60_000, 60_000])
    with suppress(TimeoutError):
        c.call("PUT", "/v1/vms/teller/inbox/branch/1", b"settle rent paid", via=["h1"], timeout=0)
    wait_for(lambda: any(entry["kind"] == "applied" for entry in c.audit()), "the bank to pay")
    c.dev("restart", "h2")
    c.wait_until_protected("teller")
    c.dev("kill", "h3")
    c.bank("behave")
    c.keel("vm", "move", "teller", to="h2")
    c.dev("kill", "h1", "h2", wipe=True)
    c.dev("restart", "h3")
    wait_for(lambda: c.call("GET", "/readyz", via=["h3"]).status == 200, "h3 to be ready")
    c.recover("teller", no_wait=True)
    c.dev("restart", "h1", "h2")  # No swap is sent from a single replica.
    vm = c.wait_for_vm("teller", lambda vm: vm["swaps_answered"] == 1 or vm["state"] == "halted",
                       via=["h3"], timeout=AMPLE_S)
    assert vm["state"] != "halted", vm["reason"]
    assert [entry["kind"] for entry in c.audit()].count("applied") == 1
