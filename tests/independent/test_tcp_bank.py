"""Records orders that go over TCP under faults, by tunnels and by a VM's address, and judges the record.
docs/internals/testing.md has the options."""

import socket
import subprocess
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, CommandFailed, wait_for
from harness.connections import Address, RoutedNetwork, tunnel
from independent.payments.faults import insist
from independent.tcp.faults import Faults
from independent.tcp.judge import forgeries, verdict
from independent.tcp.peers import Bank, Client
from independent.tcp.record import ROUTED, TUNNELLED, VMS, Record

PORT, BANK_PORT = 7000, 9443
CLIENTS = 6  # Of each VM.


def create_clerk(cluster: Cluster, vm: str, root: Path, bank: str, *options: object) -> str:
    """Gives its address, if it has one."""
    made = insist(cluster, "vm", "create", vm, "--root", root, "--program", "/clerk", "--memory", 128,
                  "--connect", bank, "--up-after", 0, *options, "--", bank)
    wait_for(lambda: b"listening" in cluster.call("GET", f"/v1/vms/{vm}/console").body, f"{vm} to listen")
    return str(made["network"]["address"])


def start_clients(vm: str, address: Address, seed: int, record: Record) -> list[Client]:
    return [Client(vm, f"{vm}-{index}", socket.create_connection(address), seed, record)
            for index in range(CLIENTS)]


def make_record(cluster: Cluster, seconds: float, seed: int, folder: Path) -> Record:
    record, root = Record(), folder / "root"
    bank = Bank(record)
    source = Path(__file__).parent / "tcp/clerk.go"
    subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-o", root / "clerk", source], check=True)
    with ExitStack() as stack:
        routed = stack.enter_context(RoutedNetwork.around(cluster))
        address = create_clerk(cluster, ROUTED, root, f"{routed.PEER}:{BANK_PORT}", "--address", "auto",
                               "--listen", f"{PORT}:from={routed.PEER}")
        with routed.among_peers():
            bank.serve(stack.enter_context(socket.create_server((routed.PEER, BANK_PORT))))
            clients = start_clients(ROUTED, (address, PORT), seed, record)

        create_clerk(cluster, TUNNELLED, root, f"bank.example:{BANK_PORT}", "--listen", PORT)
        bank.serve(stack.enter_context(socket.create_server(("127.0.0.1", BANK_PORT))))
        way = stack.enter_context(
            tunnel(cluster, TUNNELLED, PORT, reverse=[f"bank.example:{BANK_PORT}=127.0.0.1:{BANK_PORT}"]))
        clients += start_clients(TUNNELLED, way.ports[PORT], seed, record)

        faults = Faults(cluster, routed, clients, seed)
        try:
            faults.run(seconds)
        except (TimeoutError, CommandFailed) as error:  # The record so far usually shows the cause.
            record.breaks.append(repr(error))
            cluster.dev("heal")
        for client in clients:
            client.stop()
        wait_for(lambda: record.breaks or not bank.open, "the bank's connections to end")
    for vm in VMS:
        insist(cluster, "vm", "cp", f"{vm}:/tmp/book", folder / f"{vm}.book")
        record.booked += (folder / f"{vm}.book").read_text().splitlines()
    print(f"{len(record.payments)} payments, faults {dict(Counter(faults.inflicted))}, "
          f"{len(cluster.events(kind='claimed', detail='failover'))} claims for failovers")
    return record


@pytest.mark.apart
@pytest.mark.network_faults
def test_a_bank_without_keys_reads_each_order_once_and_each_check_can_fail(
        cluster: Cluster, pytestconfig: pytest.Config, tmp_path: Path) -> None:
    seconds, seed = map(pytestconfig.getoption, ["fault_seconds", "fault_seed"])
    record = make_record(cluster, seconds, seed, tmp_path)
    if wrong := verdict(record):
        pytest.fail("\n".join([*wrong, f"The logs are in {tmp_path}"]), pytrace=False)
    for check, what, forged in forgeries(record):
        assert next(check(forged), None), f"{check.__name__} did not notice {what}"
