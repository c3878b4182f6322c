# A ring that is only slow gets 503

**Found by** a tester (a model), in [the fix for cycles of calls](busy-vms-that-called-each-other-hung.md).

**How it showed.** One request made 40 calls of 1 MiB. Each asked the caller a question, whose handler slept for up to 25 s. Four got 503 `not-sent`, where they should have waited.

**Cause.** `WaitGraph` pairs the batch's later calls with the sleeping handlers, which were taken earlier and have made no call. Then nothing seems to be at work,
so the holder takes the ring for one that can never go on. The refusal for lack of memory trusts the same verdict.

**Fix.** A call that no request is left to pair with shows that a program makes several at once. While a VM of the ring has such a call and
more than one request, neither refusal is made. Loans go on as before.

**Cost.** Such a ring that really can never fit now waits, as it did in 0.5.0, and gets no 503.

**What is left.** A batch with no call left over, because each is paired with a sleeping handler, looks just like one long chain.
It can still be refused if it uses up the room or the memory. This and the cost are from reading the code.

**Test.** `test_a_slow_handler_causes_no_refusal`, which covers the refusal for lack of room.
