"""Records payments to HTTPS banks under faults, and judges the record. docs/internals/testing.md
has the options."""

import json
import pickle
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandFailed
from harness.https_bank import HttpsBank
from independent.payments.faults import Faults, insist
from independent.payments.forgeries import forgeries
from independent.payments.judge import Judge
from independent.payments.payers import Payer, paying, routes
from independent.payments.record import KEYED, PLAIN, VMS, Arrival, Entry, Record, Row

FROZEN_S = 2.5  # Half as long as a new primary waits to hear from the old one.

Banks = dict[str, HttpsBank]


@pytest.fixture
def banks(cluster: Cluster, tmp_path: Path) -> Iterator[Banks]:
    with (HttpsBank.start(tmp_path / KEYED, address=cluster.ip("bank")) as keyed,
          HttpsBank.start(tmp_path / PLAIN, keys=False, address=cluster.ip("bank")) as plain):
        yield {KEYED: keyed, PLAIN: plain}


def create_vms(cluster: Cluster, banks: Banks, root: Path) -> None:
    source = Path(__file__).parent / "payments/paymaster.go"
    subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-o", root / "paymaster", source], check=True)
    cluster.add_settings("".join([*(bank.outlet(name) + "timeout_s = 300\n" for name, bank in banks.items()),
                                  *(f'[outlets.{vm}]\nkind = "vm"\nvm = "{vm}"\n' for vm in VMS)]))
    for vm in VMS:
        insist(cluster, "vm", "create", vm, "--root", root, "--program", "/paymaster", "--memory", 128,
               "--http", 8080, "--expose", f"{vm}.example",
               *(f"--outlet={name}" for name in [*banks, *VMS] if name != vm))


def read_vm(cluster: Cluster, vm: str, book: Path, record: Record) -> None:
    insist(cluster, "vm", "cp", f"{vm}:/tmp/book", book)
    record.entries += [Entry(vm, **json.loads(line)) for line in book.read_text().splitlines()]
    record.listed += [(vm, json.loads(call["body"])["reference"])
                      for call in insist(cluster, "vm", "calls", vm)["calls"] if call["state"] == "in_doubt"]


def read_bank(name: str, bank: HttpsBank, record: Record) -> None:
    record.rows += [Row(name, *row) for row in bank.sql("select id, reference, payee, amount from payments")]
    record.arrivals += [Arrival(name, json.loads(body)["reference"], key, body)
                        for key, body in bank.arrivals()]


def read_events(cluster: Cluster, record: Record) -> None:
    claimed: dict[str, float] = {}
    for event in cluster.events():
        at = int(event["time_ns"]) / 1e9
        match event:
            case {"kind": "claimed", "detail": "failover", "vm": vm}:
                claimed.setdefault(vm, at)
            case {"kind": "resumed", "vm": vm} if vm in claimed:
                record.failovers.append((vm, claimed.pop(vm), at))
            case {"kind": "host_stalled", "detail": detail}:
                if (seconds := int(detail.split()[1]) / 1000) > FROZEN_S:
                    record.stalls.append((at - seconds, at))


def make_record(cluster: Cluster, banks: Banks, seconds: float, seed: int, folder: Path) -> Record:
    record = Record()
    payers = [Payer(cluster, f"p{index}", route, seed, record.tries) for index, route in enumerate(routes())]
    faults = Faults(cluster, banks, payers, seed)
    try:
        with paying(payers):
            faults.run(seconds)
    except (TimeoutError, CommandFailed) as error:  # The record so far usually shows the cause.
        record.stuck = repr(error)
        print(record.stuck, flush=True)
        cluster.dev("heal")
    for vm in VMS:
        read_vm(cluster, vm, folder / f"{vm}.book", record)
    for name, bank in banks.items():
        read_bank(name, bank, record)
    record.faults = faults.inflicted
    read_events(cluster, record)
    return record


def summarise(record: Record) -> str:
    return (f"payments by bank {dict(Counter(row.bank for row in record.rows))}, "
            f"arrivals {dict(Counter(one.bank for one in record.arrivals))}, {len(record.listed)} in doubt\n"
            f"{sum(bool(entry.caller) for entry in record.entries)} calls between VMs\n"
            f"tries by status {dict(Counter(one.status for one in record.tries))}\n"
            f"{len(record.faults)} faults {dict(Counter(fault.name for fault in record.faults))}, "
            f"{len(record.failovers)} failovers")


@pytest.mark.apart
@pytest.mark.network_faults
def test_each_payment_is_made_once_under_faults_and_each_check_can_fail(
        cluster: Cluster, banks: Banks, pytestconfig: pytest.Config, tmp_path: Path) -> None:
    seconds, seed = map(pytestconfig.getoption, ["fault_seconds", "fault_seed"])
    create_vms(cluster, banks, tmp_path / "root")
    record = make_record(cluster, banks, seconds, seed, tmp_path)
    print(summarise(record))
    if verdict := Judge(record).verdict():
        (tmp_path / "record.pickle").write_bytes(pickle.dumps(record))
        pytest.fail("\n".join([*verdict, f"The record and the logs are in {tmp_path}"]), pytrace=False)
    for check, what, forged in forgeries(record):
        assert next(getattr(Judge(forged), check)(), None), f"{check} did not notice {what}"
