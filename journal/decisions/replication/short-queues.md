# Short queues, the overdraft and priority

**The problem.** On links that carry three quarters of what the VMs send, an instruction's p99 wait was 260 to 300 ms, against 4 ms on a quiet cluster.
The bench's `mean_wait_ms` showed where: 45 ms until the guest had cut the swap, 4 for a turn, 26 for the backup, and 15 outside the primary.
A guest that was held on a full epoch did not wake for an input. It took the request after one commit, and could cut the swap only after another.
Windows accepted 40 ms of queue, which the request, the checkpoint, the answer and the swap all crossed.

This replaces the windows of [flow.md](flow.md). All figures below are p50 / p99 in ms, from single runs of 5 to 20 s with data in RAM, on 4 or 12 cores of a machine whose load
was 40 to 190. They show the way, and no more: [performance.md](../../../docs/performance.md) has those of a quiet machine. Each link run includes a stall of 220 ms as its limits are set.

## What each change gains
From a prototype with switches, on busy links, scaled down:

| | Wait | Work done |
|---|---|---|
| No change | 85 / 232 to 286 | 43 to 47% |
| Priority alone | 82 / 262 | 45% |
| The overdraft alone | 60 / 210 | 46% |
| A smooth throttle on the guest's writes alone | 5 / 35 | 38% |
| Short queues alone | 12 / 34 | 46% |
| Short queues and the overdraft | 6 / 20 | 46% |
| All three | 5 / 12 | 47% |

The prototype had three faults, which set the design:

- **It aimed at 1.5 ms for the whole answer.** An uneven disk would close such a window, as in [flow.md](flow.md). Outputs can pass a queue at the store, so only the wire's must be short. `Appended` now says how long the store took.
- **Priority had no budget,** and neighbours waited up to 584 ms. The budget is the path's own fair queue: a VM may hurry until it is four epochs ahead of the least served.
- **Outputs passed the bound on a backup's lag by 1 MiB.** Now other epochs stop at three quarters of the bound, and an overdrawn epoch is sized to the last quarter.

A VM's own window, the floor of 1 MiB and its second aim of 40 ms are gone. The pace for outputs and the budget are new.

With the finished code, on busy links and a machine so busy that all three runs did a third of the work: the median was 16 ms, 24 without priority (11 ms for a turn, not 1),
and 37 without the pace for outputs (23 ms in the guest, not 5).

## How a window follows its answers
The first version (0a98aaa) grew at any timely answer, and shrank once all had been late for 7 ms. It gave 8 / 26, but only 41% of the work against 46%.
`tc` showed links that were idle a quarter of the time, yet had queues of 3 ms: windows swung together, and a queue at a host's uplink also held back the answers that keep its downlink busy.
An aim of 2.5 ms, one more epoch ready at the sender, and shrinking at once each changed nothing.

A model of three hosts behind token buckets showed the same, and could try a rule in a second. MB/s of 186, and the wait:

| Rule | MB/s | Wait | |
|---|---|---|---|
| 1 MiB, fixed | 186 | 51 / 55 | As before |
| The first version | 144 | 6.8 / 14.9 | |
| One message at a time | 170 | 3.8 / 7.3 | No use on a fast link |
| Two at a time | 179 | 5.6 / 8.6 | Likewise |
| Each answer moves the window 5% of the way, and the next message must fit | 168 | 3.8 / 7.1 | In use |
| The same, growing by the wire's time alone | 161 | 4.2 / 7.0 | 113 MB/s with jitter, against 152: one path takes the link |
| A paced rate, steered by the round trip | 129 to 156 | 4.8 / 8.2 | |
| A paced rate, steered by the one-way delay | 172 to 180 | 4.8 / 7.9 | Needs a timer for each message and a correction for drifting clocks. The next thing to try |

With real processes the rule in use gave 5.1 / 14.9, and 44% of the work.

## A wait for a processor looks like a queue
Six writers on four cores, beside eight spinning processes. The machine's speed varied, so the share of work is given beside that of the old windows in the adjacent run.

| | Work | Old windows |
|---|---|---|
| An aim of 1.5 ms | 0.59 | 1.0 |
| Or eight times the lateness of the host's own tick, if that is more | 0.59, 0.38 | 1.0, 0.66 |
| Epochs grow by that time too | 1.0, 0.75 | 0.56, 0.72 |

The window alone was not enough, since each hold of a guest costs it another wait for a processor. A host that its own VMs saturate has late ticks too, and larger windows make them later,
so the allowance is at most 512 KiB: 24 writers then waited 29 / 190, and 45 / 244 with no limit. With no allowance at all their median was 10 ms. A sender does not allow for a receiver that is short of processors. Its window then stays small, and its guests keep to that backup's pace.

## The size of an epoch
At 1 ms of the path's speed, six writers that were not held back cut 969 checkpoints a second against 496, on 2.0 cores against 1.7. So an epoch holds 2 ms, and a VM has two or three uncommitted.

## A slow backup
`SlowBackup.ThePrimaryDiesWhileItsDiskIsSlow` failed with the steadier windows, at 3.5 s. The backlog had stood at 3.5 MiB for 12 s: each checkpoint of 600 KiB held the guest for over 700 ms, and was
[forgiven](../../bugs/failover/a-very-slow-backup-silenced-a-guest.md). That rule is there for answers, so it now applies only while an input has gone unanswered for that long. The outage is 0.5 s, and
`AWriterDoesNotOutrunASlowBackupThatHasNoSpare` passes, at 0.7 s where it took 4.5.

## A late last epoch
`test_an_export_has_one_instant_of_a_vm_that_overwrites_itself` once found a new checkpoint in an idle VM. Most likely the guest had been cut between its reply and its wait, and the few steps in between were cut 5 s later.
The overdraft ended at the reply, which made that common. It now lasts for the 100 µs that an output lingers, and a guest that is cut there all the same and then waits with no deadline is cut again within 25 ms.

## Forwarded requests
They all shared one ordered flow, so 1 MB replies of one VM held another's payments for 2.1 s. With a flow for each VM's name the worst wait was 0.24 s.

## Open
- Holding a guest's other epochs while any replica lacks 1 MiB took the p99 of 24 writers that were short of processors from 138 to 28 ms, from 680 to 184, and from 190 to 92, in three very noisy pairs of runs. With 512 KiB, busy links did a tenth less work.
  It is not built, because a backup that pauses would then stop the guest's writes at once.
- Busy links on hosts that are also short of processors do less work than before: 31% against 43% on four busy cores, with a wait of 20 / 106 against 78 / 282. A short queue runs dry while its sender waits for a processor.
- Busy disks and the brownout were not timed with priority in the store, and nothing was timed on a real disk.
- Exports have no rate limit, and processors are shared only by Linux's scheduler.
