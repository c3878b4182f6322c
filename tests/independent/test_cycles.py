"""Records calls that go round three VMs through failures, and judges the record. docs/internals/testing.md
has the options."""

import json
import pickle
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Cluster, CommandFailed, wait_for
from independent.cycles.faults import Blows
from independent.cycles.forgeries import forgeries
from independent.cycles.judge import Judge
from independent.cycles.record import LARGE, PATIENCE_S, PLACES, VMS, Record, Run
from independent.cycles.senders import Senders
from independent.payments.faults import insist

UNSETTLED = ["open_requests", "open_calls", "calls_in_doubt", "owed_swaps", "awaited", "exit"]


def create_vms(cluster: Cluster, root: Path) -> None:
    source = Path(__file__).parent / "cycles/porter.go"
    subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-o", root / "porter", source], check=True)
    cluster.add_settings("".join(f'\n[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in VMS))
    for vm in VMS:
        insist(cluster, "vm", "create", vm, "--root", root, "--program", "/porter", "--memory", 192,
               "--http", 8080, "--expose", f"{vm}.example", "--concurrency", PLACES,
               *(f"--outlet={other}" for other in VMS if other != vm))


def unsettled(cluster: Cluster) -> list[str]:
    return [f"{vm['name']} has {name} {vm[name]}: {vm['reason']}"
            for vm in map(cluster.vm, VMS) for name in UNSETTLED if vm[name]]


def read_book(cluster: Cluster, vm: str) -> list[Run]:
    book = cluster.call("GET", f"/v1/vms/{vm}/file?path=/book", timeout=PATIENCE_S)
    assert book.status == 200, book.body
    return [Run(vm, **json.loads(line)) for line in book.body.splitlines()]


def make_record(cluster: Cluster, config: pytest.Config, folder: Path) -> Record:
    seconds, seed, only = map(config.getoption, ["fault_seconds", "fault_seed", "fault"])
    create_vms(cluster, folder / "root")
    senders = Senders(cluster, seed, record := Record())
    try:
        with senders.running():
            Blows(senders, seed, folder).run(seconds, only)
        with suppress(TimeoutError):
            wait_for(lambda: not unsettled(cluster), "the last calls", PATIENCE_S)
    except (TimeoutError, CommandFailed) as error:  # The record so far usually shows the cause.
        record.stuck = repr(error)
        print(record.stuck, unsettled(cluster), flush=True)
        cluster.dev("heal")
    record.unsettled = unsettled(cluster)
    record.runs = [run for vm in VMS for run in read_book(cluster, vm)]
    return record


@pytest.mark.apart
@pytest.mark.network_faults
def test_every_vm_goes_on_and_nothing_runs_twice_and_each_check_can_fail(
        cluster: Cluster, pytestconfig: pytest.Config, tmp_path: Path) -> None:
    record = make_record(cluster, pytestconfig, tmp_path)
    unfetched = {run.reference for run in record.runs} - {one.parcel.reference for one in record.answers}
    print(f"{len(record.runs)} runs, {len(record.answers)} answers, of which "
          f"{sum(one.parcel.size == LARGE for one in record.answers)} large, and {len(unfetched)} unfetched")
    if verdict := Judge(record).verdict():
        (tmp_path / "record.pickle").write_bytes(pickle.dumps(record))
        pytest.fail("\n".join([*verdict, f"The record and the logs are in {tmp_path}"]), pytrace=False)
    assert unfetched, "no gateway died on a response"
    for check, what, forged in forgeries(record):
        assert next(getattr(Judge(forged), check)(), None), f"{check} did not notice {what}"
