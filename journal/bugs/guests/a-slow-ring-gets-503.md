# A ring that is only slow gets 503

**Found by** a tester (a model), in [the fix for cycles of calls](busy-vms-that-called-each-other-hung.md).

**How it showed.** One request made 40 calls of 1 MiB. Each asked the caller a question, whose handler slept for up to 25 s. Four got 503 `not-sent`, where they should have waited.

**Cause.** `WaitGraph` pairs the batch's later calls with the sleeping handlers, which were taken earlier and have made no call. Then nothing seems to be at work,
so the holder takes the ring for one that can never go on. The refusal for lack of memory trusts the same verdict.

**Fix.** None has been tried. The bug is open.

**Test.** `test_a_slow_handler_causes_no_refusal` is expected to fail.
