"""The Python client's journal through forks, backups, crashes and moves. A key that it loses runs again."""

import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

import keel_client
from harness import wait_for
from keel_client import Client, JournalError
from upgrade.stored import released_client

PAYROLL = """
import os, signal, sys, time
from keel_client import Client, JournalError
profile, journal, name, pause = sys.argv[1:]
inbox = Client(profile).inbox("teller", name, journal=journal)
for n in range(10):
    print(inbox.send(f"settle {name}-{n} paid", key=str(n)).decode(), flush=True)
    if pause and n < 2:
        time.sleep(float(pause))
        if os.fork() == 0:
            sys.exit(0)
        os.wait()
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def teller(steady_cluster):
    steady_cluster.create_vm("teller")
    return steady_cluster


def crashing_payroll(teller, journal, name, pause_before_forks="", package=Path(keel_client.__file__).parent):
    done = subprocess.run([sys.executable, "-B", "-c", PAYROLL, teller.profile, journal, name,
                           pause_before_forks], env=os.environ | {"PYTHONPATH": str(package.parent)},
                          capture_output=True, text=True)
    assert done.returncode == -signal.SIGKILL and not done.stderr, done.stderr
    replies = done.stdout.splitlines()
    assert len(replies) == 10 and all(reply.startswith("settled") for reply in replies)
    return replies


@pytest.mark.parametrize("pause", ["0", "0.2"], ids=["within a transaction", "at rest"])
def test_a_forked_child_that_exits_leaves_the_journal_whole(teller, tmp_path, pause):
    first = crashing_payroll(teller, tmp_path / "journal", f"forks{pause}", pause)
    assert crashing_payroll(teller, tmp_path / "journal", f"forks{pause}") == first


def test_the_one_file_holds_every_request_after_a_crash(teller, tmp_path):
    first = crashing_payroll(teller, tmp_path / "journal", "moved")
    (tmp_path / "journal").rename(tmp_path / "standby")
    assert crashing_payroll(teller, tmp_path / "standby", "moved") == first


def test_a_backup_does_not_let_a_second_process_in(teller, tmp_path):
    (tmp_path / "live").mkdir()
    with Client(teller.profile) as client:
        client.inbox("teller", "saved", journal=tmp_path / "live/journal")
        shutil.copytree(tmp_path / "live", tmp_path / "backup")
        with pytest.raises(AssertionError, match="another inbox has it open"):
            crashing_payroll(teller, tmp_path / "live/journal", "saved")


def test_a_journal_that_has_lost_a_key_to_damage_is_refused(teller, tmp_path):
    journal = tmp_path / "journal"
    with Client(teller.profile) as client:
        client.inbox("teller", "rotten", journal=journal).send("count", key="salary-7")
    before, _, after = journal.read_bytes().rpartition(b"salary-7")
    journal.write_bytes(before + b"salary-?" + after)
    with Client(teller.profile) as client, pytest.raises(JournalError, match="damaged"):
        client.inbox("teller", "rotten", journal=journal)


@pytest.mark.parametrize("damage", [
    lambda data: b"", lambda data: data[:1], lambda data: data.replace(b"settled 1", b"settled 9"),
    lambda data: data.replace(b"settle rent", b"settle tent")], ids=["emptied", "cut", "reply", "request"])
def test_a_journal_whose_structure_shows_no_damage_is_refused_too(teller, tmp_path, damage):
    journal = tmp_path / "journal"
    with Client(teller.profile) as client:
        client.inbox("teller", "rotten", journal=journal).send("settle rent paid", key="rent")
    journal.write_bytes(damage(journal.read_bytes()))
    for _ in range(2):
        with Client(teller.profile) as client, pytest.raises(JournalError):
            client.inbox("teller", "rotten", journal=journal)


def test_a_key_ages_from_its_reply(teller, tmp_path):
    with Client(teller.profile) as client:
        inbox = client.inbox("teller", "slow", journal=tmp_path / "journal")
        teller.dev("pause", "bank")
        inbox.submit("settle rent paid", key="rent")
        wait_for(lambda: teller.keel("vm", "requests", "teller")["requests"], "the payment")
    teller.dev("heal")
    with closing(sqlite3.connect(tmp_path / "journal")) as database, database:
        database.execute("UPDATE requests SET local_ns = 1, cluster_ns = 1")  # Its process ended long ago.
    with Client(teller.profile) as client:
        inbox = client.inbox("teller", "slow", journal=tmp_path / "journal")
        first = inbox.resend(*inbox.unfinished())
        inbox.forget(older_than_s=3600)
        assert inbox.send("settle rent paid", key="rent") == first


def test_a_reply_is_in_the_journal_before_the_vm_may_drop_it(teller, tmp_path, monkeypatch):
    monkeypatch.setattr("keel_client.journal.LAZY_COMMIT_S", 3600)
    with Client(teller.profile) as client:
        reply = client.inbox("teller", "a", journal=tmp_path / "journal").send("settle rent paid", key="rent")
        wait_for(lambda: reply in (tmp_path / "journal").read_bytes(), "the next list to save the reply", 20)


def test_a_released_clients_log_is_taken_in_and_its_absence_is_refused(teller, tmp_path):
    released = released_client("0.3.0", tmp_path) / "keel_client"
    first = crashing_payroll(teller, tmp_path / "journal", "old", package=released)
    shutil.copy(tmp_path / "journal", tmp_path / "alone")
    with Client(teller.profile) as client, pytest.raises(JournalError, match="-wal file, which is missing"):
        client.inbox("teller", "old", journal=tmp_path / "alone")
    assert crashing_payroll(teller, tmp_path / "journal", "old") == first
    (tmp_path / "journal").rename(tmp_path / "standby")
    with closing(sqlite3.connect(tmp_path / "standby")) as database:
        assert database.execute("SELECT count(*) FROM requests").fetchall() == [(10,)]


def test_the_last_releases_client_pays_a_reused_name_and_shares_a_journal_with_this_one(cluster, tmp_path):
    cluster.create_vm("teller")
    cluster.keel("vm", "delete", "teller")
    cluster.create_vm("teller")
    released = released_client("0.4.0", tmp_path) / "keel_client"
    first = crashing_payroll(cluster, tmp_path / "journal", "both", package=released)
    with Client(cluster.profile) as client:
        inbox = client.inbox("teller", "both", journal=tmp_path / "journal")
        inbox.forget(older_than_s=3600)
        assert [inbox.send(f"settle both-{n} paid", key=str(n)).decode() for n in range(10)] == first
        assert inbox.send("count", key="new") == b"settled 10 refused 0"
    assert crashing_payroll(cluster, tmp_path / "journal", "both", package=released) == first


def test_a_new_journal_leaves_its_neighbours_alone(teller, tmp_path):
    (tmp_path / "payroll-new").write_text("another's")
    with Client(teller.profile) as client:
        client.inbox("teller", "payroll", journal=tmp_path / "payroll")
    assert (tmp_path / "payroll-new").read_text() == "another's"
