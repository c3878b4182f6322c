# Writers that also pay

paying-writers.toml had a p99 of 86 to 280 ms, but 17 with a twentieth of the payments. [The short queues](short-queues.md) were tuned at 10 instructions a second, where an output is rare.

Unless it says otherwise, a figure here is one run of a half-length form, on 12 processors of a machine that other work filled. Placement differs from run to run, and a host
with two writers decides the tail. So they show the way, and no more.

## The trace
**Each input carried a write past the pace.** A guest in debt looked for input, was told of none, and was held just after that answer. The next input woke it, and it wrote
up to 12 blocks before it looked again. At 660 inputs a second, the busiest VM thus sent 17 MB/s that no pace had allowed, on a link that had 14 for it.

The guess from reading had been the overdraft's size. But one write is all that leaked, and no smaller overdraft can stop a write that the guest must finish to reach its input.
So the runner now holds the guest *inside* the call that looks, and that call returns the input. In `OutputsCarryNoBulkPastThePace`, 20 answers took 1.3 MB before, and must now take under 0.33.

Three smaller causes were left:

| Cause | Change |
|---|---|
| An output takes along all that was cut before it, so a VM with many outputs never waited for its window. One path had 1.6 MB under way with a window of 32 KiB | A VM has no share for bulk while an answer is overdue |
| A slow disk kept epochs at 128 KiB, with 320 uncommitted, which an output waits behind | If three quarters of a VM's checkpoints have outputs, that floor is 32 KiB. Such a VM also pauses its bulk for as long as an output was late, at most half of the time |
| The outputs' share was a third of a replica's slack, which falls to 96 KiB when *other* VMs make it late. One run had waits of 874 ms before the cut. That this was their cause is from reading | The share is at least what the VM's turn at the path carries in 87 ms |

## Each change by itself
| Six hosts | p99, ms | Mean wait for the cut, ms |
|---|---|---|
| Before | 99 | 5.8 |
| Held where it looks; the next two on a calmer machine | 46, 38, 425 | 2.4, 1.2, 13.4 |

| Three hosts, four writers | p99, ms | Work done |
|---|---|---|
| All changes | 37 | 0.93 |
| No pauses | 42 | 1.00 |
| Pauses three times as long | 35 | 1.00 |
| No pauses, and large epochs | 45 | 0.84 |
| The old share for outputs | 68 | 0.75 |
| No stop when an answer is overdue | 48 | 0.76 |

Only the first change is clearly larger than the noise. On six hosts, a run with the old share was the best of four, at 28 ms.

## Together
On 32 virtual processors that ran nothing else, in turn with 3e7b81ea, with new seeds and the data in RAM. The new build also had a change of the journal that [was not taken](../cost/what-bounds-the-peak.md).

| | Before | After |
|---|---|---|
| paying-writers.toml: p99, ms. The goal is 25 | 185, 134, 414 | 24.8, 23.9, **28.5** |
| ... work done | All | All |
| mixed-day.toml, one run: tellers; ledgers; all, ms | 23; 20; 41 | 18; 18; 34 |
| dense.toml for 6 s: p99, s; work done | 1.7, 2.1; 0.14, 0.27 | 2.0, 3.8; 0.29, 0.33 |

Both builds failed at dense.toml there, with half of the processors idle, so that row ranks nothing. The likely cause is the first touch of fresh memory as the stores grow.

## What it costs others
The small epochs and the pauses apply only to a VM that is cut mostly for outputs, because writers that are short of processors need large epochs. In turn with the build before:

| p99, ms | Before | After |
|---|---|---|
| 18 of dense.toml's VMs on 12 processors | 19, 21, 12 | 14, 36, 37 |
| On 8 processors | 56, 43, 39 | 39, 45, 31 |
| ... its work done | 0.77, 0.69, 0.93 | 0.93, 0.84, 1.00 |
| Half of busy-links.toml | 23, 33 | 14, 31 |

In the two bad runs of the first row, other programs took three of the twelve processors, against one.

## What bounds it
- **The moment at which the links are limited.** No answer comes for 20 to 80 ms, and the windows are still those of a fast link. For 0.1 to 0.3 s, waits then reach 70 to 190 ms. That alone is up to 0.7% of the instructions.
- **Links.** An instruction crosses four queues, and each holds a write of up to 48 KiB from each of three paths. At 30 MB/s that is 5 ms for a full queue, and the p99 in that phase is 15 to 25 ms.
- **Disks.** On a host with many writers' replicas, the slowest 1% spend 9 to 23 ms in the backup's log.
- A guest with threads is held as a whole. Its writing thread may still run between an input and the answer.
