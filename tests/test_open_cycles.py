"""While calls go unanswered, one more call back gets in every few seconds."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from open_bugs import open_bug
from test_call_cycles import Ring, courier  # noqa: F401


@open_bug("each loan of a place takes a second longer than the last", race=True)
def test_a_call_back_passes_many_calls_that_wait_for_its_callers_lock(steady_cluster, courier):  # noqa: F811
    c, changes = steady_cluster, []
    ring = Ring(c, courier, 2, "--concurrency", 4, "--memory", 256)
    c.keel("vm", "set", ring.vms[1], concurrency=64)

    def all_are_answered():
        queued, now = c.vm(ring.vms[0])["queued_requests"], time.monotonic()
        if not changes or changes[-1][0] != queued:
            changes.append((queued, now))
        times = sorted({round(at - changes[0][1]) for _, at in changes})
        assert now - changes[-1][1] < 10, f"{queued} still wait, and others got in only at {times} s"
        return sent.done()

    with ThreadPoolExecutor() as pool:
        sent = pool.submit(ring.send_together, [(0, 2, b"", "?lock")] * 20 + [(1, 1, b"", "?pass")] * 40)
        try:
            wait_for(all_are_answered, "the answers", 120)
            sent.result()
        finally:
            for vm in ring.vms:
                c.keel("vm", "delete", vm, accept_loss=True)
