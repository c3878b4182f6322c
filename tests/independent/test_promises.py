"""Records a cluster under load and faults, and judges the record. docs/testing.md describes the options."""

import pickle
import time
from collections import Counter
from pathlib import Path

import pytest

from harness import Cluster, wait_for
from harness.processes import parent_of
from independent.clients import Clients
from independent.faults import Faults
from independent.forgeries import forgeries
from independent.judge import Judge
from independent.model import PAGE, PAGES
from independent.pulses import Pulses
from independent.record import Ending, Record

VMS = ["a", "b", "c"]


def inflict_faults(faults: Faults, seconds: float) -> None:
    """Each fault once, and then more, among them storms, until the time is up."""
    end = time.time() + seconds
    faults.await_service()
    for fault in faults.random.sample(faults.single(), len(faults.single())):
        faults.inflict(fault)
    while time.time() < end:
        faults.inflict(faults.random.choice(faults.single() + [faults.storm] * 8))


def read_ending(cluster: Cluster, name: str, pages_address: int, folder: Path) -> Ending:
    vm = cluster.vm(name)
    cluster.keel("vm", "stop", name)
    cluster.keel("vm", "export", name, folder)
    pages = (folder / "memory.img").read_bytes()[pages_address:][:PAGES * PAGE]
    stopped = cluster.wait_for_vm(name, lambda vm: all(
        replica["applied"] == vm["checkpoint"] for replica in vm["replicas"] if replica["member"]))
    digests = [cluster.get(f"/v1/hosts/{replica['host']}/replicas/{name}")["digests"]
               for replica in stopped["replicas"] if replica["member"]]
    return Ending(vm["id"], vm["state"], pages, (folder / "disk.img").read_bytes(), digests)


def make_record(cluster: Cluster, seconds: float, seed: int, folder: Path) -> Record:
    for vm in VMS:
        cluster.create_vm(vm, "witness", memory_mib=16, disk_mib=2, args=[vm])
    addresses = {host: cluster.servers[host]["address"] for host in cluster.hosts}
    clients = Clients(addresses, cluster.tls, VMS, seed)
    record = Record(tries=clients.tries)
    console = wait_for(lambda: cluster.call("GET", f"/v1/vms/{VMS[0]}/console").body, "the guest")
    pulse_address, pages_address = map(int, console.split())
    pulses = Pulses(parent_of(cluster.server("h1")["pid"]), pulse_address)
    with pulses.watching(), clients.running():
        inflict_faults(Faults(cluster, clients, record, seed), seconds)
    record.runs = list(pulses.runs.values())
    record.endings = {vm: read_ending(cluster, vm, pages_address, folder / vm) for vm in VMS}
    record.audit, record.events = cluster.audit(), cluster.events()
    return record


def summarise(judge: Judge) -> str:
    record = judge.record
    gap, vm, window = max(judge.gaps(), key=lambda found: found[0])
    return (f"{sum(map(len, judge.requests.values()))} requests in {len(record.tries)} tries, "
            f"by status {dict(Counter(one.status for one in record.tries))}\n"
            f"at the bank {dict(Counter(entry['kind'] for entry in record.audit))}\n"
            f"{len(record.runs)} runs of a guest, {len(record.stale_writes)} stale writes\n"
            f"longest outage {gap:.2f} s, of {vm} in {window.fault}")


@pytest.mark.network_faults
def test_the_promises_hold_under_faults_and_each_check_can_fail(
        cluster: Cluster, pytestconfig: pytest.Config, tmp_path: Path) -> None:
    seconds, seed = map(pytestconfig.getoption, ["fault_seconds", "fault_seed"])
    record = make_record(cluster, seconds, seed, tmp_path)
    judge = Judge(record)
    print(summarise(judge))
    if verdict := judge.verdict():
        (tmp_path / "record.pickle").write_bytes(pickle.dumps(record))
        lines = [f"{check}: {line}" for check, found in verdict.items() for line in found]
        pytest.fail("\n".join([*lines, f"The record and the logs are in {tmp_path}"]), pytrace=False)

    # An observer that saw nothing would find nothing wrong.
    assert all(sum(run.vm == vm for run in record.runs) > 1 for vm in VMS) and record.stale_writes
    for window in judge.windows("silent"):
        assert any(window.start < one.sent < window.end for one in record.tries)
    for check, what, forged in forgeries(record):
        assert next(getattr(Judge(forged), check)(), None), f"{check} did not notice {what}"
