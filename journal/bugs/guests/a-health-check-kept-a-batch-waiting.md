# A health check kept a batch waiting

Found by the tester `crowds`, a model. Case: `batch-beside-other-traffic`.

**How it showed.** 60 requests that waited for each other, in a program with a timer, took 105 s while a monitor asked for `/health` every 5 s. Without the monitor they took 33 s.

**Cause.** [Waiters are let in](a-batch-waited-for-minutes.md) after 30 s with no reply, and any reply began those 30 s again. The rule that forgets a kept heap had the same mistake.

**Fix.** Only the end of a request that was open for a second begins them again, and the kept heap is forgotten then too. A request must also have been open for all 30 s, or a long queue of quick ones would pass
for stuck. For a second after any reply, new requests still need memory that is really free.

**Cost.** Sleepers that have queued for 30 s, beside a request that stays open that long, are let in as waiters are. The batch still takes over 30 s, where release 0.3.0 took 6.

**Tests.** `HeadroomTest.AHealthCheckDoesNotKeepAStuckCrowdOut` and `ALongQueueOfQuickRequestsIsNotStuck`.
