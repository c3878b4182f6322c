# A slow backup was left behind, and a failover waited for it

Found by the tester `distance`, a model. Case: `a-slow-backup-falls-behind-and-the-failover-waits`. With a backup at 0.5 MiB/s and no spare, a failover took 8 to 11 s, and 0.3 s under 0.3.0.
It is open: the fix below was undone.

**Cause.** A guest pays twice what a checkpoint costs a late replica, which is how that replica catches up. [The limit of 700 ms](a-very-slow-backup-silenced-a-guest.md) on that wait
was meant for backups that can never keep up. It also cut short the wait for one that needs 350 to 700 ms for a checkpoint.

**The attempt** (91c661c). The limit is 700 ms only if the replica needs longer than that for the smallest checkpoint. Otherwise it is twice that.

Simulated seconds of the slowest answer, and of the failover after 20 s, one run each. The guest writes the pages every 20 ms.

| Disk, pages | No limit, as in 0.3.0 | 700 ms, as now | The attempt |
|---|---|---|---|
| 768 KiB/s, 32 | 1.2, 0.5 | 0.7, 4.6 | 1.2, 0.7 |
| 512 KiB/s, 32 | 1.7, 1.0 | 0.8, 4.1 | 1.4, 1.3 |
| 448 KiB/s, 8 | 1.0, 0.8 | 0.7, 6.1 | 1.2, 1.4 |
| 320 KiB/s, 8 | 1.5, 1.1 | 1.4, 7.2 | 1.2, 5.1 |
| 768 KiB/s, 128 | 3.2, 0.7 | 1.7, 4.4 | 2.4, 4.4 |
| 256 KiB/s, 32 | 2.0, 16.2 | 1.0, 16.4 | 1.3, 16.0 |

On real processes and a busy machine, with 300 blocks a second and 0.5 MiB/s, two failovers took 0.8 and 3.3 s, against 1.1 and 3.5 s before. That shows no gain.

**Why it was undone.** In real runs by the tester `links`, a model, clients' waits beside such a backup rose from 3.2 s to between 4.2 and 4.8 s.

**Test.** `AWriterDoesNotOutrunASlowBackupThatHasNoSpare`, which failed until [outputs had slack of their own](../../decisions/replication/short-queues.md#a-slow-backup).

## What is left
At the edge, as in the fourth and fifth rows, a failover was still slower than with no limit, which in turn lets answers take over 3 s.
A backup that takes nothing for 1 s counts as stalled and is not waited for, as in 0.3.0. `ASlowBackupWithoutASpareIsNotLeftBehind` fails for that reason, with no limit too.

**A backup that has just slowed** (`AFailoverDoesNotWaitForABackupThatHasJustSlowed`). The attempt was to let the guest be less far ahead: 4 MiB, 1 MiB or 256 KiB in place of 24 MiB. The scenario failed with each.
Even the backup's promise waits behind what its disk has already been given, there for 1.8 s.

No rule closes it for every disk. Once the primary is dead, output needs a second disk. The slow backup must first write all that it lacks, and a spare the whole VM.
The backup lacks nothing only if every commit waits for it, and then it silences the VM with no other fault. So for any backlog there is a speed that takes over 3 s.
To copy to a spare during the takeover would help small VMs. That changes the members before the old ones have settled on a log, and was [built later](../../decisions/failover/relief-and-succession.md).

## A second attempt
Three things let a guest outrun such a backup: it starts with 24 MiB of slack, it goes free when the backup takes nothing for 1 s, and it is held for only 700 ms at a time.
A scratch build tightened each. Clients paid in a loop for 30 s beside a disk of 512 KiB/s, and then the primary died. Simulated seconds of the slowest answer and of the failover, one run each:

| Slack, free after, hold | 200 KiB a payment | The same, four clients | 480 KiB a payment |
|---|---|---|---|
| 24 MiB, 1 s, 0.7 s, as now | 0.7, 15 | 2.4, 59 | 0.7, 58 |
| 24 MiB, 1 s, 1.4 s | 1.4, 6.7 | 3.6, 56 | 1.6, 58 |
| 1 MiB, 2.5 s, 0.7 s | 0.7, 6.9 | 3.0, 7.0 | 0.7, 26 |
| 1 MiB, 2.5 s, 1.4 s | 1.4, 0.4 | 4.0, 1.5 | 1.4, 5.2 |
| 1 MiB, 2.5 s, 2.5 s | 2.2, 0.5 | 4.4, 1.7 | 2.5, 1.5 |

The last two bring the scenario's failover in time. They were not kept: four clients then wait 4 s with no host dead, and make 51 payments where they made 2,281.

No setting has both. Let a request write more than the slow disk takes in 6 s, and let the primary die just after the answer. Promise 1 needs all of that on the slow disk before the next output.
So either that answer or the failover takes over 3 s. Only a spare helps, and `NotYetASlowBackupWithoutASpareIsNotLeftBehind` has none.
