"""An external service that refuses swaps, or holds values that no guest could have stored."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate

import pytest
from plain_bank import plain_bank

from harness import wait_for
from harness.etcd_chaos.history import FOLDER, History

TOO_LARGE = "the key holds a value that is too large"


def check_large_values(cluster, store):
    cluster.create_vm("teller")
    for number, size in enumerate((4096, 4097, 5000, 900_000), 1):
        store(f"key{size}", b"x" * size)
        found = TOO_LARGE if size > 4096 else "the key holds " + "x" * size
        assert cluster.send("teller", f"settle key{size} paid") == f"refused {number}: {found}"
    assert cluster.send("teller", f"settle key5000 {'x' * 4096} paid") == f"refused 5: {TOO_LARGE}"
    cluster.keel("vm", "move", "teller")  # The new primary reads the last outcome back.
    assert cluster.send("teller", "settle free paid") == "settled 6"


def test_a_value_that_is_too_large_in_a_bank_is_an_outcome(cluster):
    with plain_bank(cluster) as bank:
        check_large_values(cluster, lambda key, value: bank.store(key.encode(), value))


def test_a_value_that_is_too_large_in_etcd_is_an_outcome(start_cluster):
    cluster = start_cluster(etcd_outlet=True)
    put = [*History(cluster).etcdctl, "put"]
    check_large_values(cluster, lambda key, value: subprocess.run(
        [*put, f"{FOLDER}keys/{key}"], input=value, check=True, capture_output=True))


@pytest.mark.parametrize("status", [429, 500])
def test_refused_swaps_are_tried_ever_more_slowly_and_the_operator_is_told(cluster, status):
    with plain_bank(cluster) as bank, ThreadPoolExecutor() as pool:
        cluster.create_vm("teller")
        bank.refusal = status, {}
        reply = pool.submit(cluster.send, "teller", "settle a paid", patience=30)
        try:
            wait_for(lambda: [verb for _, verb in bank.calls].count("send") >= 16, "sixteen tries")
            sends = [at for at, verb in bank.calls if verb == "send"]
            assert sends[15] - sends[0] > 2.5 and sends[15] - sends[14] > 0.4
            why = f"it answered `send` with status {status}"
            reasons = [one["reason"] for one in cluster.keel("status")["problems"]]
            assert reasons == ["output waits for the external service: " + why]
            assert len(cluster.events(kind="stream_failed", detail=why)) == 1
        finally:
            bank.refusal = None
        assert reply.result() == "settled 1"
        assert bank.decided == ["a"] and not cluster.vm("teller")["reason"]
        assert not cluster.events(kind="deposed")


@pytest.mark.parametrize("when", [lambda: "3", lambda: formatdate(time.time() + 4, usegmt=True)],
                         ids=["seconds", "date"])
def test_retry_after_is_honoured(cluster, when):
    with plain_bank(cluster) as bank, ThreadPoolExecutor() as pool:
        cluster.create_vm("teller")
        asked_at = time.monotonic()
        bank.refusal = 429, {"Retry-After": when()}
        reply = pool.submit(cluster.send, "teller", "settle a paid", patience=30)
        try:
            wait_for(lambda: cluster.events(kind="stream_failed"), "the refusal")
        finally:
            bank.refusal = None
        assert reply.result() == "settled 1"
        assert "asked for a pause of" in cluster.events(kind="stream_failed")[-1]["detail"]
        refused = [verb for _, verb in bank.calls].index("send")
        assert bank.calls[refused + 1][0] - asked_at >= 3


def test_a_bank_that_fails_to_take_a_revocation_is_told_again_soon(cluster):
    with plain_bank(cluster) as bank:
        bank.notice_status = 503
        cluster.keel("cert", "revoke", "operator:ana")
        # The reminders that any bank gets, one a host every 10 s, would take minutes to reach this.
        wait_for(lambda: len(bank.notices) >= 60, "the notice to be repeated")
        assert all(b"operator:ana" in notice for notice in bank.notices)
