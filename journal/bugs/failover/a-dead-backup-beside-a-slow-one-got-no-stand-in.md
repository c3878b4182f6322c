# A dead backup beside a slow one got no stand-in

Found by a tester (a model).

**How it showed.** One backup's disk slowed to 0.5 MiB/s, and the other backup died 0.3 s later. No spare was called for 30 s, and eight VMs were silent for up to 11 s.

**Causes and fixes.** The first guess was that calling the spare would do. Each fix showed the next cause:

| Cause | Fix | Then |
|---|---|---|
| A spare was called only while both other members were well | A silent backup, or else one whose disk has stalled, gets one whatever the others do | In the simulator the stand-in was whole in 0.15 s, and never got the seat |
| The slow disk had to store the proposal within 0.3 s, and each new one queued behind its backlog again | With one member silent, a proposal stands for as long as no commit waits for it | The longest silence was 2.5 s. But the slow backup still set the pace: 92 payments a second, of 246 |
| A VM has one stand-in at a time | The holder keeps it for good if the other backup is much slower than the rest, so that a second can be called | 246 of 251, from 10 s after the faults |
| In the other order, the slow backup had the stand-in, and the controller kept that only for a host that was away | It does so for any that has not caught up | |

Not pacing the guest by the slow backup was rejected. That only moves the wait to the next failover.

**Cost.** The dead host does not get its seat back if it returns within `repair.after_s`.

**What is left.** Until the slow disk has written its backlog and the proposal, nothing commits. That is the 2.5 s, and it grows as the disk slows.

**Test.** `BesideASlowBackup.ADeadOneIsStoodInForAndThenBothAreReplaced`, with five gaps between the faults.
