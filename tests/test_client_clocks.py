"""A client's clock that is wrong, or was, neither stops its payments nor makes one twice."""

import json
import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

import keel_client
from harness import BUILD
from keel_client import Client, Invalid, Profile

DAY_S = 86400
# Certificates are checked against the true time, as those of a cluster that is older than the error are.
SHIFT = "import sys, time; true = time.time_ns; time.time_ns = lambda: true() + int(sys.argv[1]) * 10**9\n"
PAYER = """
from keel_client import Client
with Client(sys.argv[2]) as keel:
    inbox = keel.inbox(sys.argv[3], sys.argv[5])
    for reply in [inbox.submit("count") for _ in range(int(sys.argv[4]))]:
        reply.result()
"""
PAYROLL = """
from keel_client import Client
with Client(sys.argv[2]) as keel:
    teller = keel.inbox(sys.argv[3], "payroll", journal=sys.argv[4])
    for request in teller.unfinished():
        teller.resend(request)
    print(teller.send("count", key="2027-01").decode())
    teller.forget(older_than_s=90 * 86400)
"""


def python(c, ahead_s, program, *arguments):
    command = [sys.executable, "-B", "-c", SHIFT + program, ahead_s, c.profile, *arguments]
    environment = os.environ | {"PYTHONPATH": str(Path(keel_client.__file__).parents[1])}
    return subprocess.check_output(list(map(str, command)), env=environment, text=True).strip()


def send_with_a_fast_clock(c, vm, *options):
    command = ["faketime", "--exclude-monotonic", "-f", "+1h", BUILD / "bin/keel", "--profile", c.profile]
    return json.loads(subprocess.check_output([*command, "--json", "vm", "send", vm, "count", *options],
                                              env=os.environ | {"ASAN_OPTIONS": "verify_asan_link_order=0"}))


def test_new_requests_run_after_a_fast_clock_is_put_right(steady_cluster):
    c = steady_cluster
    c.create_vm("hasty", guest="counter")
    # More than the VM remembers, of one name and of all, so that both names have floors.
    python(c, 3600, PAYER, "hasty", 300, "keel")
    send_with_a_fast_clock(c, "hasty")
    python(c, 3600, PAYER, "hasty", 9000, "branch")
    assert all(client["floor"] for client in c.keel("vm", "clients", "hasty")["clients"])
    python(c, 0, PAYER, "hasty", 100, "branch")
    assert c.keel("vm", "send", "hasty", "count")["reply"] == str(300 + 1 + 9000 + 100 + 1)


def test_a_request_whose_number_is_passed_before_its_only_try_takes_another(steady_cluster, monkeypatch):
    c = steady_cluster
    c.create_vm("passed", guest="counter")
    monkeypatch.setattr("keel_client.identity.FRESH_S", 600)  # As for a client that is never idle.
    with Client(c.profile) as client:
        inbox = client.inbox("passed", "branch", patience=30)
        assert inbox.send("count") == b"1"
        send_with_a_fast_clock(c, "passed", "--client", "branch")
        c.keel("vm", "forget", "passed", "branch")
        assert inbox.send("count") == b"3"


def test_a_slip_to_the_last_number_stops_a_name_only_once_it_is_the_floor(steady_cluster):
    c = steady_cluster
    c.create_vm("slip", guest="counter")
    c.keel("vm", "send", "slip", "count", client="branch", number=2**64 - 1)
    assert c.keel("vm", "send", "slip", "count", client="branch")["reply"] == "2"
    with Client(c.profile) as client:
        assert client.inbox("slip", "branch").send("count") == b"3"
        c.keel("vm", "forget", "slip", "branch")
        with pytest.raises(Invalid, match="use another name"):
            client.inbox("slip", "branch").send("count")


@pytest.mark.parametrize("vm, days", [("behind", (-100, 0, 0)), ("ahead", (0, 100, 0))])
def test_a_wrong_clock_does_not_make_a_journal_forget_a_fresh_key(steady_cluster, tmp_path, vm, days):
    steady_cluster.create_vm(vm, guest="counter")
    replies = [python(steady_cluster, off * DAY_S, PAYROLL, vm, tmp_path / "journal") for off in days]
    assert replies == ["1"] * 3


def test_a_key_is_forgotten_once_both_clocks_call_it_old(steady_cluster, tmp_path):
    c, journal = steady_cluster, tmp_path / "journal"
    c.create_vm("aging", guest="counter")

    def pay_and_forget(profile=c.profile):
        with Client(profile) as client:
            inbox = client.inbox("aging", "payroll", journal=journal)
            inbox.forget(older_than_s=90 * DAY_S)
            return inbox.send("count", key="k")

    def change(columns):
        with closing(sqlite3.connect(journal)) as database, database:
            database.execute(f"UPDATE requests SET {columns}")

    assert pay_and_forget() == b"1"
    # As an earlier release wrote it, in 1970.
    change("number = 1, local_ns = NULL, cluster_ns = NULL, request_sum = NULL, outcome_sum = NULL")
    assert pay_and_forget() == b"1"
    change(", ".join(f"{time} = {time} - {91 * DAY_S * 10**9}" for time in ("local_ns", "cluster_ns")))
    nobody = Profile([c.servers["h1"]["address"].partition(":")[0] + ":1"], c.tls)
    assert pay_and_forget(nobody) == b"1"
    assert pay_and_forget() == b"2"
