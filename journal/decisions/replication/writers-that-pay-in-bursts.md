# Writers that pay in bursts

**The problem.** [Writers that pay](writers-that-pay.md) all the time had a p99 of 25 to 30 ms. Those that pay in bursts, and that move or fail over while links and disks are slow, had 200 to 470 ms.
The goal was 50. `bursting-writers.toml` and `batching-writers.toml` were written to show it.

Every figure is one run on 11 processors, with data in RAM, on a machine whose load average was 50 to 95. Placement differs from run to run, and decides which host is the busiest. So they show the way, and no more.

## The traces
The pacer logged each replica's backlog, credit, window and delay every 20 ms, beside the bench's record of each instruction.

| What the slow ones waited for | How it showed | Change |
|---|---|---|
| An heir that bulk kept 262 ms behind | Three of four moves to a backup ran out their 500 ms of patience, and then stopped the guest for 234 to 576 ms | Bulk waits while the heir has over 128 KiB to apply |
| The third replica, once the second had died | In the simulator, 259 ms | A payer's bulk waits while any replica is a tick further behind than its window explains |
| Credit for outputs, on a path that copies and their logs shared | A burst sent 2.5 MB/s of outputs alone, and its turn gave it 1. The guest then stood still for 1.4 to 2 s | Outputs that have left a replica behind get eight turns |
| Their own epochs | At a pace of 32 KiB the guest cut 220 to 753 KB. An epoch of payments is sparse, which let the next hold eight times as many pages, and those were whole disk blocks | A block counts in full after an epoch that was mostly memory |
| A queue of 30 to 170 ms at the host that all stand-ins went to | A new path measured its round trip behind another's first window, and aimed at twice that. The others took the standing queue for their own round trip, and then for distance, which opens a window to 2 MiB | Heartbeats give a new path its round trip. A copy's answers say how long the store took, and its messages shrink with the window |

A guest also keeps the small epochs of a burst for 10 s after it.

## Figures
| `bursting-writers.toml` | p99, ms | Work done |
|---|---|---|
| Before | 335, 336 | 0.52, 0.43 |
| The first two changes, and small epochs through a lull | 71 | 0.57 |
| ... and bulk waits for replicas that are being filled too | 383 | 0.53 |
| ... and all the rest but the heartbeats' round trip | 140, 508 | 0.50, 0.44 |
| In use: all five, and bulk does not wait for a replica that is being filled | 206, 72, 69 | 0.46, 0.53, 0.60 |

The run of 206 ms was slow throughout, with a median of 18 ms against 10. In none of the last three did the queue run away. The gap of a move to a backup fell to 13 to 37 ms.
`batching-writers.toml` went from 61 ms to 32 with the first two changes, and did 0.53 of its work against 0.50.

| The slowest answer in the simulator, ms | Before | After |
|---|---|---|
| The quicker backup dies | 259 | 78 |
| A move to the slower backup | 255 | 78 |

Only the first two changes have a gain that was shown without the rest. The other three each remove a wait that a trace showed, and the runs are too uneven to rank them.

One build, with the rules for payers off and on, in shortened runs:

| | p99, ms | Work done |
|---|---|---|
| `busy-links.toml` | 46, 42 | 0.37, 0.38 |
| `busy-disks.toml` | 22, 20 | 0.67, 0.66 |
| 18 of `dense.toml`'s VMs | 51, 35 | 0.60, 0.93 |

The last row is mostly the machine's noise. All these runs predate [one fix](../../bugs/failover/a-backups-pause-stopped-a-payers-work.md), which frees bulk behind a long backlog. `paying-writers.toml` and `laggard.toml` were not timed with the finished code.

## What failed
- **A bound on the age of the oldest unstored checkpoint alone.** In those 40 ms a guest that keeps to the quicker backup's pace adds several times what the slower one carries. The backlog is now also weighed at the path's speed.
- **To exempt a much slower backup,** so that it would fall late and get its stand-in as before. At a ratio near eight the exemption flickered, and the simulator's 259 ms became 248.
  Now a replica that trails the commits counts as slow. Only the primary's own disk is exempt, since its lag is what makes it hand over.
- **A fixed 40 ms** would hold the bulk of any VM whose backup is 30 ms away, or whose disks need that for a sync. That is from reading. The bound is on top of the window's aim.

## What stands in the way of 50 ms
In the two runs near 70 ms, 1.6% and 2.0% of the instructions took over 50 ms.
- **The crash** is up to 0.75% by itself, if it meets a burst. It is noticed after 155 ms, which is the shortest lease.
- **The moment at which links or disks slow** is 0.2 to 0.7%. Up to 1 MB of a VM is then under way in epochs and windows that suited the fast path.
- About half of the rest comes while copies run at full speed on healed links, and share the processors.

A memory that is rewritten whole just after sparse epochs still gets one epoch of up to 1 MiB.
