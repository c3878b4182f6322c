# A distant backup delayed a failover, or prevented it and all repair

**Found by** developers (models), in the simulator.

**How it showed.** One backup was distant, and the primary died.

- At first no failover came beyond a round trip of 700 ms. [That bound became 1.4 s](../../decisions/failover/relief-and-succession.md).
- From a round trip of 400 ms, the first payment took over 3 s.
- From a round trip of 300 ms, a dead member was never replaced.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A lease allows six times for each delay, as stalls have a long tail. A steady distance has none, but got 1.5 s too | While the other backup is prompt, the least round trip of the last second counts once |
| The distant backup suspected nothing until its whole grant had run out. Only then came the round trips to ask, fence and settle | It leaves the distance out of its wait, so those steps overlap the grant |
| An answer that no lease could span did not count for a claim | It counts. The claimant needs only that backup's promise, and gets its lease from a spare |
| A change of members was given up if its proposal was not stored in 300 ms | The round trip is added |

**Why it is safe.** A holder counts on no more than each grant states, whatever length it asks for. Suspicion only starts a takeover, which still waits for what each promise says is left of earlier grants.
A promise is durable, so its age does not matter. The change of members is as before.

**Cost.** A primary that stalls, or loses its near backup just as the distant link falters, is replaced as soon as it would be with two near backups. Before, the distant one bore with it for 1.5 s.
If a newcomer fails, commits can wait for it one round trip longer.

## What is left, and why
Let the round trip be R, with no spare. The guest now resumes after three of them, and a payment takes two more: one commit for its swap, and one for its reply.

No rule can do with fewer than four. A grant that is of any use to the holder lasts over R, as the holder must count it from when it asked. The backup gets the last request R/2 after the death.
The claimant cannot know how the R divides, so it must count what is left of the grant from when the promise *arrives*. Promise 4 therefore allows no guest before 2 R, and promise 1 no reply to a payment before 4 R.
That is over 3 s from R = 750 ms, and `NotYetAFailoverIsInTimeThoughOneBackupIsVeryDistant` has 800 ms.

Beyond 1.4 s, a VM with no spare stays paused, as no majority can grant it a lease (`NotYetAFailoverComesThoughNoLeaseCouldSpanTheWayToOneBackup`).
Leases need one bound for all hosts, since a host that restarts with an old disk cannot know what it has granted, and a takeover waits out the bound.
A bound of 3 s would break promise 5 after every such restart, and any bound leaves a distance beyond it.

**Tests.** `DistantBackup`, `Sickness.AFailoverComesThoughOneBackupIsVeryDistant`, and `test_a_dead_backup_is_replaced_though_the_other_is_distant`.
