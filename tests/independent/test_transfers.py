"""Records transfers through restarts, crashes and failures, and judges the record. docs/internals/testing.md
has the options."""

import base64
import pickle
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, CommandFailed
from independent.payments.faults import insist
from independent.transfers.banks import Bank
from independent.transfers.clerk import Clerk
from independent.transfers.customers import Customers
from independent.transfers.faults import PROGRAMS, Upsets
from independent.transfers.forgeries import forgeries
from independent.transfers.judge import Judge
from independent.transfers.record import GO, KEYED, LEDGER, PLAIN, PYTHON, SWAPS, VMS, Arrival, Record

HERE = Path(__file__).parent


def create_vms(cluster: Cluster, banks: list[Bank], folder: Path) -> None:
    go, python = folder / "go", folder / "python"
    source = HERE / "transfers/teller.go"
    subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-o", go / "teller", source], check=True)
    subprocess.run([HERE.parents[1] / "examples/python/make-root", python], check=True)
    shutil.copy(HERE / "transfers/teller.py", python)
    ledger = f'[outlets.{LEDGER}]\nkind = "vm"\nvm = "{LEDGER}"\nno_effect_statuses = [429]\n'
    cluster.add_settings("".join(bank.outlet() for bank in banks) + ledger)
    options = {LEDGER: ["--root", go],
               GO: ["--root", go, "--outlet", LEDGER, "--reconciles", "--env", "RECONCILES=1"],
               PYTHON: ["--root", python, "--outlet", LEDGER, "--", "/teller.py"]}
    for vm, its_own in options.items():
        insist(cluster, "vm", "create", vm, "--program", PROGRAMS[vm], "--memory", 192, "--http", 8080,
               "--expose", f"{vm}.example", "--restart", "on-failure", "--safe-to-end", "between-requests",
               *(f"--outlet={name}" for name in (SWAPS, KEYED, PLAIN)), *its_own)
    shutil.rmtree(folder)


def read_swaps(cluster: Cluster) -> Iterator[Arrival]:
    for entry in cluster.audit():
        if entry["kind"] == "applied":
            key, run, found = (base64.b64decode(entry.get(name) or "").decode()
                               for name in ("key", "value", "found"))
            yield Arrival(SWAPS, key, run, entry["swapped"], 200 if entry["swapped"] else 409, found)


def make_record(cluster: Cluster, config: pytest.Config, folder: Path) -> Record:
    seconds, seed, only = map(config.getoption, ["fault_seconds", "fault_seed", "fault"])
    record = Record()
    clerk = Clerk(cluster, record)
    banks = [Bank(name, cluster.ip("bank"), folder, seed, record.arrivals) for name in (KEYED, PLAIN)]
    with banks[0].serving(), banks[1].serving():
        create_vms(cluster, banks, folder / "roots")
        customers = Customers(cluster, seed, folder, record.answers)
        try:
            with clerk.on_duty(), customers.running():
                Upsets(clerk, customers, banks, seed, folder).run(seconds, only)
        except (TimeoutError, CommandFailed) as error:  # The record so far usually shows the cause.
            record.stuck = repr(error)
            print(record.stuck, flush=True)
            cluster.dev("heal")
        record.lines = [line for vm in VMS for line in clerk.book(vm)]
    record.arrivals += read_swaps(cluster)
    return record


def summarise(record: Record) -> str:
    told = Counter(line.error or line.status for line in record.lines if line.kind == "told")
    return (f"answers {dict(Counter(one.error or one.status for one in record.answers))}\n"
            f"arrivals {dict(Counter(one.outlet for one in record.arrivals))}, "
            f"paid {dict(Counter(one.outlet for one in record.arrivals if one.paid))}\n"
            f"programs were told {dict(told)}\n"
            f"{len(record.endings)} endings, {len(record.holds)} holds, {len(record.doubts)} in doubt")


@pytest.mark.apart
@pytest.mark.network_faults
def test_each_leg_is_paid_once_and_booked_or_listed_and_each_check_can_fail(
        cluster: Cluster, pytestconfig: pytest.Config, tmp_path: Path) -> None:
    record = make_record(cluster, pytestconfig, tmp_path)
    print(summarise(record))
    if verdict := Judge(record).verdict():
        (tmp_path / "record.pickle").write_bytes(pickle.dumps(record))
        pytest.fail("\n".join([*verdict, f"The record and the logs are in {tmp_path}"]), pytrace=False)
    for check, what, forged in forgeries(record):
        assert next(getattr(Judge(forged), check)(), None), f"{check} did not notice {what}"
