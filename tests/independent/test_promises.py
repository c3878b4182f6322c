"""Records a cluster under load and faults, and judges the record. docs/internals/testing.md
describes the options."""

import pickle
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Cluster, CommandFailed, wait_for
from harness.processes import parent_of
from independent.clients import Clients
from independent.faults import Failures
from independent.forgeries import forgeries
from independent.judge import Judge
from independent.mistakes import Mistakes
from independent.model import BALLAST, PAGE, PAGES
from independent.old_state import OldState
from independent.pulses import Pulses
from independent.record import Ending, Record
from independent.stage import Fault, Stage, digests_at_rest
from independent.volumes import Volumes

VMS = ["a", "b", "c"]
KINDS: list[type[Stage]] = [Failures, OldState, Mistakes, Volumes]


@contextmanager
def noting_if_stuck(cluster: Cluster, record: Record) -> Iterator[None]:
    """The record so far is still judged, and usually shows the cause."""
    try:
        yield
    except (TimeoutError, CommandFailed) as error:
        record.stuck = str(error)
        cluster.dev("heal")


def inflict_faults(stages: list[Stage], kind: type[Stage], seconds: float, only: list[str]) -> None:
    """Each fault of one kind once, and then any, among them storms, until the time is up."""
    end = time.time() + seconds
    first = stages[KINDS.index(kind)]
    mixed: list[tuple[Stage, Fault]] = [(stage, fault) for stage in stages for fault in stage.faults()]
    once = [(stage, fault) for stage, fault in mixed if stage is first]
    mixed += [(stage, stage.storm) for stage in stages if isinstance(stage, Failures)] * 12
    if only:
        once = mixed = [(stage, fault) for stage, fault in mixed if fault.__name__ in only]
    first.await_service()
    for stage, fault in first.random.sample(once, len(once)):
        stage.inflict(fault)
    while time.time() < end:
        stage, fault = first.random.choice(mixed)
        stage.inflict(fault)


def read_images(cluster: Cluster, name: str, ending: Ending, pages_address: int, folder: Path) -> None:
    cluster.keel("vm", "stop", name)
    cluster.keel("vm", "export", name, folder)
    ending.pages = (folder / "memory.img").read_bytes()[pages_address:][:(PAGES + BALLAST) * PAGE]
    ending.disk = (folder / "disk.img").read_bytes()
    ending.digests = digests_at_rest(cluster, name)


def make_record(cluster: Cluster, kind: type[Stage], config: pytest.Config, folder: Path) -> Record:
    seconds, seed, only = map(config.getoption, ["fault_seconds", "fault_seed", "fault"])
    for name in VMS:
        cluster.create_vm(name, "witness", memory_mib=32, disk_mib=2, args=[name])
    addresses = {host: cluster.servers[host]["address"] for host in cluster.hosts}
    clients = Clients(addresses, cluster.tls, VMS, seed)
    console = wait_for(lambda: cluster.call("GET", f"/v1/vms/{VMS[0]}/console").body, "the guest")
    pulse_address, pages_address = map(int, console.split())
    record = Record(pages_address, clients.tries)
    pulses = Pulses(parent_of(parent_of(cluster.server("h1")["pid"])), pulse_address)
    with pulses.watching(), clients.running(), noting_if_stuck(cluster, record):
        inflict_faults([each(cluster, clients, record, seed, folder) for each in KINDS], kind, seconds, only)
    record.runs = list(pulses.runs.values())
    for name in VMS:
        vm = cluster.vm(name)
        record.endings[name] = Ending(vm["id"], vm["state"])
        if not record.stuck:
            with noting_if_stuck(cluster, record):
                read_images(cluster, name, record.endings[name], pages_address, folder / name)
    record.audit, record.events = cluster.audit(), cluster.events()
    return record


def summarise(judge: Judge) -> str:
    record = judge.record
    gap, where = max(((gap, f"{vm} in {window.fault}") for gap, vm, window in judge.gaps()), default=(0, ""))
    return (f"{sum(map(len, judge.requests.values()))} requests in {len(record.tries)} tries, "
            f"by status {dict(Counter(one.status for one in record.tries))}\n"
            f"at the bank {dict(Counter(entry['kind'] for entry in record.audit))}\n"
            f"{len(record.runs)} runs of a guest, {len(record.stale_writes)} stale writes, "
            f"{len(record.exports)} exports\n"
            f"longest outage {gap:.2f} s, of {where}")


@pytest.mark.apart
@pytest.mark.network_faults
@pytest.mark.parametrize("kind", KINDS, ids=[kind.__name__ for kind in KINDS])
def test_the_promises_hold_under_faults_and_each_check_can_fail(
        cluster: Cluster, kind: type[Stage], pytestconfig: pytest.Config, tmp_path: Path) -> None:
    record = make_record(cluster, kind, pytestconfig, tmp_path)
    judge = Judge(record)
    print(summarise(judge))
    if verdict := judge.verdict():
        (tmp_path / "record.pickle").write_bytes(pickle.dumps(record))
        lines = [f"{check}: {line}" for check, found in verdict.items() for line in found]
        pytest.fail("\n".join([*lines, f"The record and the logs are in {tmp_path}"]), pytrace=False)

    if pytestconfig.getoption("fault"):
        return
    # An observer that saw nothing would find nothing wrong.
    assert all(sum(run.vm == vm for run in record.runs) > 1 for vm in VMS) and record.stale_writes
    for vm in VMS:
        for window in judge.windows("silent", vm):
            assert any(one.vm == vm and window.start < one.sent < window.end for one in record.tries)
    assert record.exports or kind in (OldState, Volumes)
    for check, what, forged in forgeries(record):
        assert next(getattr(Judge(forged), check)(), None), f"{check} did not notice {what}"
