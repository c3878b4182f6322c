"""Whatever `OutcomeUnknown` gives can be resent by anyone, any number of times, and runs once."""

import pickle
import re

import pytest

from harness import wait_for
from keel_client import Client, Invalid, OutcomeUnknown, Unavailable
from keel_client.connections import Message


def closed_with_two_payments(cluster, journal=None):
    """The errors of one that the guest has, and of one that was queued behind it."""
    cluster.create_vm("teller")
    cluster.dev("pause", "bank")
    with Client(cluster.profile) as client:
        inbox = client.inbox("teller", "first", in_flight=1, journal=journal)
        futures = [inbox.submit(f"settle {name} paid", key=journal and name) for name in ("sent", "queued")]
        wait_for(lambda: cluster.keel("vm", "requests", "teller")["requests"], "the first payment")
    cluster.dev("heal")
    return [future.exception() for future in futures]


def test_a_request_that_was_only_queued_at_close_says_that_it_was_not_sent(steady_cluster):
    sent, queued = closed_with_two_payments(steady_cluster)
    assert (type(sent), type(queued)) == (OutcomeUnknown, Unavailable)
    with Client(steady_cluster.profile) as client, pytest.raises(Invalid, match="never sent"):
        client.inbox("teller", "first").resend(queued.request)


@pytest.mark.parametrize("name, journals", [("second", False), ("second", True), ("first", True)])
def test_a_successor_with_another_name_or_journal_resends_the_same_request(
        steady_cluster, tmp_path, name, journals):
    old, new = (tmp_path / each if journals else None for each in ("old", "new"))
    sent, _ = closed_with_two_payments(steady_cluster, old)
    request = pickle.loads(pickle.dumps(sent.request))
    with Client(steady_cluster.profile) as client:
        inbox = client.inbox("teller", name, journal=new)
        assert [inbox.resend(request), inbox.resend(request)] == [b"settled 1"] * 2
        assert client.inbox("teller", "auditor").send("count") == b"settled 1 refused 0"


def test_a_client_that_closes_says_that_it_has_fetched_its_replies(steady_cluster, monkeypatch):
    steady_cluster.create_vm("teller")
    sent, encode = [], Message.encode
    monkeypatch.setattr(Message, "encode", lambda *given: sent.append(encode(*given)) or sent[-1])
    monkeypatch.setattr("keel_client.awaited.LINGER_S", 3600)
    monkeypatch.setattr("keel_client.awaited.LEAVE_S", 60)
    with Client(steady_cluster.profile) as client:
        client.inbox("teller", "brief").send("count")
    assert re.search(rb"Keel-Awaits: \d+ \d+\r\n", sent[-1])
