# A backup's pause stopped a payer's other work for seconds

Found by its developer, a model, on reading the new [bound on a payer's replicas](../../decisions/replication/writers-that-pay-in-bursts.md). It was never released.

In the simulator a backup behind a narrow link paused for 1.5 s. When it woke, the guest cut nothing but outputs for over 2 s. An answer that needed much work first would have waited as long.

**Cause.** The bound held bulk until the backup had all of its backlog. It knew nothing of the slack, which [forgives](a-very-slow-backup-silenced-a-guest.md) such a backlog and has it paid back at half speed.

**Fix.** The bound holds only for a replica that is under 350 ms behind, and the slack governs the rest. An heir likewise holds bulk only while it is current.

**Cost.** Until that backup has caught up, a crash of the other costs what it did before.

**Test.** `PayingWriter.GoesOnWorkingWhileABackupMakesUpForAPause`, which fails without the fix.
