"""A reply that a client awaits is kept for it, however large, and a dead client does not stop the VM."""

import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

import keel_client
from harness import wait_for
from keel_client import Client
from test_calls import once

# A request with a body is a payment, whose receipt begins with that body.
RECEIPTS = """
#include <keel/guest.h>
#include <string.h>
static struct keel_event e;
static char receipt[1000000];
static struct { uint64_t ticket; char key[32]; } paying[1024];
int main(void) {
  for (;;) {
    if (keel_wait(&e, KEEL_FOREVER) <= 0) continue;
    if (e.type != KEEL_REQUEST) {
      memcpy(receipt, paying[e.number % 1024].key, 32);
      keel_reply(paying[e.number % 1024].ticket, receipt, sizeof receipt);
    } else if (e.size == 0) {
      keel_reply(e.ticket, "ok", 2);
    } else {
      int64_t at = keel_swap(e.data, e.size, 0, 0, e.data, e.size) % 1024;
      paying[at].ticket = e.ticket;
      strncpy(paying[at].key, (char*)e.data, 31);
    }
  }
}
"""
BURST = """
import sys
from keel_client import Client
with Client(sys.argv[1]) as client:
    inbox = client.inbox("till", "doomed", patience=100)
    for reply in [inbox.submit(f"doomed-{number}") for number in range(64)]:
        reply.result()
"""


@pytest.fixture
def c(start_cluster, tmp_path):
    subprocess.run(["cc", "-static", "-I", Path(__file__).parent.parent / "include", "-xc", "-", "-o",
                    tmp_path / "receipts"], input=RECEIPTS, text=True, check=True)
    cluster = start_cluster(stand_ins=True)
    cluster.keel("vm", "create", "till", "--program", tmp_path / "receipts")
    cluster.wait_until_protected("till")
    return cluster


def payments(c):
    return sum(entry["kind"] == "applied" for entry in c.audit())


@pytest.mark.parametrize("inboxes, each", [(1, 64), (6, 32)])
def test_large_replies_that_follow_a_small_one_outlive_a_failover(c, inboxes, each):
    primary = c.vm("till")["primary"]
    with Client(c.profile) as client:
        senders = {name: client.inbox("till", name) for name in "abcdef"[:inboxes]}
        for inbox in senders.values():
            inbox.send("")
        sent = {key: inbox.submit(key) for name, inbox in senders.items()
                for key in (f"{name}-{number}" for number in range(each))}
        sent["a-0"].exception()
        c.dev("kill", primary)
        assert [error for future in sent.values() if (error := future.exception())] == []
    assert all(future.result().rstrip(b"\0").decode() == key for key, future in sent.items())
    assert payments(c) == len(sent)


def test_a_reply_and_a_number_that_are_awaited_outlive_other_traffic_and_a_failover(c):
    def put(host, number, body, awaits):
        return once(c, host, "PUT", f"/v1/vms/till/inbox/slow/{number}", body, {"Keel-Awaits": awaits})

    primary = c.vm("till")["primary"]
    receipt = put(primary, 6, b"six", "9 1 5 1")  # The link loses this answer, and the request numbered 5.
    assert receipt[0] == 200
    time.sleep(3.5)  # Its sender then counts as gone.
    with Client(c.profile) as client:
        inbox = client.inbox("till", "slow")
        for reply in [inbox.submit(str(number)) for number in range(40)]:
            reply.result()
    assert c.keel("vm", "clients", "till")["clients"][0]["floor"] > 6
    c.dev("kill", primary)
    other = next(host for host in c.hosts if host != primary)
    assert put(other, 6, b"six", "9 1 5 1") == receipt
    assert put(other, 5, b"five", "9 2 5")[1].startswith(b"five")
    assert put(other, 4, b"four", "9 3 4")[0] == 410
    assert payments(c) == 42
    for malformed in ("", "9", "9 x", "9 4 5 0", "9  4", f"9 4 1 {2**64 - 1}", "9 4" + " 1" * 257):
        assert put(other, 7, b"", malformed)[0] == 400


def test_a_client_that_is_gone_does_not_stop_the_vm(c):
    environment = os.environ | {"PYTHONPATH": str(Path(keel_client.__file__).parents[1])}
    c.send("till", "first")
    fault = c.dev("pause", "bank")["fault"]
    with subprocess.Popen([sys.executable, "-c", BURST, c.profile], env=environment) as doomed, \
            ExitStack() as ending:
        ending.callback(doomed.kill)
        c.wait_for_vm("till", lambda vm: vm["open_requests"] == 64)
        doomed.send_signal(signal.SIGSTOP)
        c.dev("heal", fault)
        wait_for(lambda: c.vm("till")["open_requests"] == 0, "its replies")
        assert c.send("till", "") == "ok"
    assert payments(c) == 65
