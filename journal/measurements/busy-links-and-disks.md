# Busy links and disks

**Problem.** [Timed against 0.4.0](timing-the-data-path.md), a move's gap had grown by 2 to 5 ms, and `busy-disks` did 7% less work. Four workloads missed their p99.
A lone heavy writer seemed to have lost half of its speed, and a round trip that had grown was not always learnt.

## Method
A throwaway build wrote each request, cut, send, answer, frame and read of a page to a trace, and had a switch for each change.
Figures are p50 / p99 in ms, and then the share of the bulk work that was done. Each is from one run of 5 to 13 s, in RAM unless it says "disk".

Most are from a machine of 32 cores that ran nothing but **five of these clusters at once**, each on 4 to 8 cores of its own. Two of them shared its disk.
So they compare switches, and show no goal to be met. Figures marked "shared" are from 12 cores of a machine that did other work.
No run lost or repeated an instruction, and none had a failover.

## What was changed

| Change | Cause | Before | With it alone |
|---|---|---|---|
| The store's ciphers are pooled | Each VM's reading thread made its own, for 0.6 ms or more, as the guest waited for its first page | A move's median gap in 0.4.0: 12.3, 12.8 ms | 11.0, 11.8 ms |
| A runner polls for pages from its third question on | A resumed guest asks about 18 times before it answers, and polling began at 17 | 11.0, 11.8 ms | 8.8, 10.6 ms |
| A path's speed leaves out what an output has passed | A disk of 16 MiB/s got windows of 760 KiB and epochs of 300 KiB | `busy-disks` 5.8 / 12.9; `brownout` 5.6 / 10.5 | 5.7 / 11.7; 5.8 / 9.5 |
| A tick's own work is not lateness | The next tick was set after that work, which thus counted eight times as a wait for a processor. The wire's aim was 3 ms, not 2 | `busy-links` p50 6.7, 6.4; tail 13.4, 13.3; work .46 | 5.7; 11.9; .46 |
| A store whose disk is the limit grows to three times its pages | Cleaning took 28% of the disk | `busy-disks` .547 | .661, with a p99 of 17.3 |

The moves were of one 2 GiB VM among four small ones, eight in a run. The worst gaps were 16.5 and 22.7 ms in 0.4.0, and 13.3 and 15.0 with both changes. The goal is 10.
The build with neither change was not in this comparison, and the whole of `moves` was not run. On the shared machine the median was 9.8 ms before and 10.3 after, so that shows no gain.
About 3 ms of a gap is the hand-over, up to 2 the period of the probes, and the rest those 18 reads in turn.

The "tail" of `busy-links` is the 14th longest of the worst waits in each tenth of a second, after the first 0.4 s. That is about the p99 once the links have slowed.

| With the last three, and two switches that were dropped | 0.4.0 | Before | After |
|---|---|---|---|
| `busy-links`, tail | | 13.4, 13.3 | 11.3, 12.1 |
| `busy-links`, p99 of all 12 s | | 40.5, 50.9 | 41.6, 34.9 |
| `busy-disks` | | 5.8 / 12.9, .547 | 5.5 / 13.2, .642 |
| `busy-disks`, disk | p99 124, .548 | 10.3 / 21.3, .515 | 8.8 / 186, .566 |
| `brownout` | | 5.6 / 10.5 | 5.6 / 9.2 |
| `brownout`, disk | | 6.9 / 13.2 | 7.1 / 12.1 and 6.7 / 17.4 |

The 186 ms was not traced. The brownout lasted the whole run here, where the file has it for 30 s of 70. The store's switch made it larger from the start.
The finished change lets it grow only while most frames are full and the disk is slow, and within half of its room: all five changes gave 5.4 / 10.5 and .653 (shared).
The third and fourth also took a `dense` of 36 small VMs from a p99 of 26 and 38 ms to 16 and 15, and its work from .87 and .91 to .91 and .98 (shared). The third alone gave 23 and .89.

## A longer round trip
A delay of one to two times the aim was believed only if a recent answer to 256 KiB had been hardly slower. There may be no such answer, and TCP can take a second round trip over it.
Now a window that has been late for 375 ms shrinks to half of what would be in time, at each answer. A delay that is still there at 500 ms is the path's own.
Paths that share a queue saw it begin together, so they drain it together. The first try drained at any lateness, and two unit tests showed it halving windows that had settled just above their aim.

A unit test now tries every round trip from 2 to 12 ms. Six writers did all of their work at about 3, 4 and 10 ms, with waits of 6.7 / 10.0, 8.8 / 14.6 and 19 / 36 (the first try).
The old rule also did all of the work at 3 and 4 ms (shared). But its trace shows that it never learnt the 3 ms, and was saved by a window that was never full.

## The lone writer had not slowed
One VM rewrote 200 MB/s beside one that paid 1,500 times a second, with the whole cluster on four cores. The earlier .57 and .26 were one pair of runs, and one build spreads nearly that far.

| Six runs each | Its work | The payer's p99 |
|---|---|---|
| 0.4.0 | .25 to .28 | 17 to 29 |
| Before | .25 to .47 | 10 to 15 |
| After | .24 to .50 | 12 to 21 |

## Tried and dropped

| Switch | Result |
|---|---|
| Send an output to both backups at once when paths are slow | `busy-disks` 12.3 for 12.9, `brownout` 10.2 for 10.5, but `busy-links` did .433 for .464 |
| No mark for bulk while an output's frame is written | `busy-disks` 13.0; `brownout` 9.6, with a fifth less work |
| One bulk frame at a time on a very slow disk | `brownout` 8.1, and 9.3 on disk, with a fifth to a third less work |
| Frames down to 21 KiB | `brownout` 10.1 on disk, in one run. Each frame wastes a block |
| Writes sized to 1.4 ms, not 2 | `busy-disks` 10.3 and .648, but .541 for .578 on disk. Small writes also limit `dense` |
| Epochs down to 64 KiB, or one under way | `busy-disks` 11.8 and .602, or 11.3 and .646: within the spread of its p99 |
| 1 ms of queue on the wire, or 8 KiB for each waiting VM | Tails of 10.4 and 12.4, or 10.9 and 10.7. The work fell to .45, which is the goal itself |
| Change a burst's tracker 4 MiB at a time, and stop for an input | The VM's p99 was 41 and 29 for 26 and 22 on six cores, which were too few. Shared: 14.7 for 15.6 |

## What still misses, and why
None of these three is a limit of the hardware.

**`busy-links`.** Once the links have slowed, the p99 is about 12 ms. The slowest twentieth spend 3.1 ms on the way in, 5.0 to the backup and back, and 1.3 on the way out, nearly all in the slow link's queue.
Their own bytes need under 0.3 ms of it. But the moment at which the links slow holds about 28 instructions for 20 to 190 ms, and that is 0.8% of the whole file's.
Each writer then has two or three epochs of 0.6 to 1 MB that were sized for the fast link, and its outputs must wait for them. Smaller epochs on a fast link would cure that, and cost processor time always.

**`burst`.** The guest looks for input once a MiB. In the trace (shared) it wrote a MiB in 2.2 ms, a cut took 1.1 to 1.9, and the MiB then took 3.1 ms to commit, since each stage begins when the one before has all of it.
A request can meet two cuts. Sending an epoch while it is cut would hide about a third of the wait. That was not built.

**`disk`.** When one backup's disk drops to 10 MiB/s, a writer is 7 MB ahead of it before the first late answer comes, and six use it. Their outputs are then held for up to 1.4 s at a time, until a stand-in has the seat.
Each output's checkpoint has 16 to 19 KiB, as the guest ends a piece of other work before it looks for input. At 600 a second that alone is all that the disk takes, so no order of turns helps.

| `disk`, with small VMs and the fault for 8 s of 12 | p99 |
|---|---|
| As it is | 677 |
| Bulk stops once an answer is 60 ms overdue | 610 |
| Outputs may be 20 MiB further ahead | 12.7 |

So the whole miss is the price of the bound on a backup's lag. A takeover within 3 s rests on that bound, and it stays.

## On separate machines
**The question.** Windows aim at 1.5 ms of queue, and have met only loopback, whose delay is even. Do 24 writers on six machines do all of their work through real links, with a p99 of 15 ms and no copy or failover?
One machine cannot tell. The smallest cluster is the six hosts of `busy`, the bank and the bench.

**The answer is no.** The hosts were virtual machines of 6 cores, joined by software tunnels with a round trip of about 2 ms. The whole file ran on each build in turn, with one seed.

| Run | Build | p50 / p99 | Work | The generator's lag | On each disk by its end, GB |
|---|---|---|---|---|---|
| 1 | 469c84e7 | 10.2 / 26.7 | .27 | 2.3 | 6 |
| 2 | 0.4.0 | 86 / 357 | .40 | 0.9 | 14 |
| 3 | 469c84e7 | 9.4 / 29.9 | .38 | 0.2 | 22 |
| 4 | 0.4.0 | 80 / 317 | .45 | 1.1 | 31 |
| 5 | 469c84e7 | 11.0 / 35.2 | .29 | 1.1 | 38 |

No run had a copy, a stand-in, a failover or a finding. The p99 is a tenth of 0.4.0's, but **about a quarter less work was done**.

All of the work is beyond these disks: it needs about 350 MB/s on each. With one durable write of 512 KiB at a time, one took 310 MB/s before the runs, and they took 230 to 320 afterwards.
So 30 GB of writes slowed them little, if at all. The links' own speed was not measured.

The loss against 0.4.0 is the design's, and was not traced. The likely cause is that a window takes an uneven delay for a queue: a backup answered 5 to 6 ms after the first store, on a round trip of 2.
The runs cannot say whether the changes above added to that, as the build before them was not among them. The next step is to judge a queue by the least of the latest delays, and not by each.
