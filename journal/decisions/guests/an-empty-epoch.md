# A held guest's epoch is empty

**The problem.** After the [short queues](../replication/short-queues.md), `dense` did more work, but its p99 went from under 300 ms to [between 705 and 1,108](../../measurements/timing-the-short-queues.md).
`busy-links` had lost a tenth of its work or more.

Figures are p50 / p99 in ms, and the share of the writes that was done. Each is from one run of 4 to 9 s with smaller VMs. Unless a table says otherwise, they are from
12 cores of a machine whose load was 50 to 220 and changed between runs, so they only show the way. [performance.md](../../../docs/performance.md) has the figures that count.

## The trace
Each request, cut, send and answer was written to a file, and the slowest instructions were read one by one. With 36 VMs, the p99 of the whole was 329 ms, and that of the wait for a cut 318.

The suspects were wrong. Only 35 of the guests' reads took over 2 ms, and the slowest 6. The store's part had a p99 of 53 ms.
In each slow case one backup lagged by its whole slack, **and the quarter that is kept for outputs was used up too.**
A guest was held on a full epoch. An input woke it, and the output's cut carried all that bulk past the pace: 380 KiB on average. The guest at once filled the next.
Twenty outputs a second thus moved 8 MB/s. A VM whose share of the path was less than that soon could not answer at all. Half of all bytes were hurried, so hurrying gained nothing at the store: 8.3 ms against 8.7.

**The fix.** While the pace has no bytes left, a cut makes no new room. The guest is held on an empty epoch, and an output's epoch has a median of 7 KiB on busy links.

| Where a guest without credit is held | |
|---|---|
| On a full epoch, as before | `dense`: 27 / 312 |
| After 8 pages | 18 / 114. Outputs still carried 66 KiB, and on the slowest link still ran out of their share |
| At once | Not built. A guest that only computes would stop for each commit of its hot pages |
| Once it has written one epoch, however outputs have cut that | In use |

An output still waits for its own VM's bytes. So a VM now has a second epoch under way only while the others leave room in the window.

## The switches, on an idle machine
32 cores, 60 VMs in `dense`, and a real disk for the middle three. All rows have the empty epoch. Three more runs are left out of the table, because their processors waited over 100 s for the machine's host: see below.

| Queue at the store | Epoch | Also | dense | busy-links | busy-disks | brownout | burst: the VM, neighbours, seconds |
|---|---|---|---|---|---|---|---|
| 20 ms | 2 ms | | 5.8 / 28, 0.84 | 6.2 / 52, 0.38 | 12 / 38, 0.59 | 7.1 / 16, 1.0 | 12.7, 7.4, 1.6 |
| 5 ms | 1 ms | Up to three epochs, as before. Lost packets wait 200 ms | 5.4 / 44, 0.78 | 6.8 / 34, 0.41 | 10 / 36, 0.57 | 8.4 / 17, 1.0 | 12.6, 9.7, 2.1 |
| 2 ms | 1 ms | 16 KiB for each waiting VM. No allowance for late wake-ups | 5.2 / 12, 0.78 | 8.1 / 18, 0.48 | 8.0 / 17, 0.54 | 8.6 / 17, 0.86 | 11.0, 6.4, 2.3 |

- **A short queue at the store** is what `dense` needs, as outputs cannot pass a queue for a processor. But a fixed one is not safe: with 5 ms, two of the three disturbed runs did only half of `brownout`'s work.
  A small window makes small epochs, which cost more. So the queue follows what the store needs when it has little to do, and a slow disk keeps up to 20 ms.
  So does any window under 128 KiB, after a run in which slow disks stood idle for a sixth of the time. That last rule was not timed on a disk.
- **16 KiB for each waiting VM** brought back the work on busy links. A rule that only scales windows by their delay keeps whatever shares the paths happen to have, and a VM runs at the pace of its worse path.
  It costs 1 to 2 ms of the median. With 8 KiB the work was 0.42, against 0.45 in the adjacent run.
- **Epochs of 1 ms** made a burst a third longer, for little gain in its wait. They stay at 2 ms.
- **The allowance for late wake-ups** was to be deleted, but stays. Three clusters ran at once on four crowded cores: the old code did 0.37 of its work, the new 0.76, and the new without the allowance 0.30.
- **Holding bulk while any replica lacks two epochs,** as the prototype did, gained nothing once the epoch was empty: 6.9 / 20, against 3.8 / 11 and 6.1 / 16.
- **Reno in place of BBR** looked better on the crowded machine (0.48 against 0.44 on busy links), but not on the idle one (0.38 and 0.41 against 0.40). The table's runs used it. Keel leaves the choice to the system.
- **Priority in the frame queue** was not timed alone. It can save no more than the wire's queue, about 2 ms.

So there are no fewer mechanisms than before, and one more constant.

## The stall of 220 ms
Packets are probably lost while the bench replaces the links' queues, and TCP repeats a message's last packet only after 200 ms. Any real loss would cost as much.
With `TCP_RTO_MIN_US` at 20 ms, the longest outage was 0.05 to 0.19 s in over a dozen runs, and without it 0.07 to 0.29 s in four. The price: a service that delays its acknowledgements may get a packet twice,
and under Reno or CUBIC an idle connection's congestion window decays sooner.

## Why the goals are still missed
- **busy-links, 12 ms.** The whole 30 s, in RAM, gave 5.7 / 12.6 and 0.45. The slow link carries 37.5 MB/s, for four streams each way. To keep it full, each has at least one message of about 37 KiB queued, which makes 4 ms.
  An instruction for a VM on that host crosses the link four times: the request, the checkpoint, the answer and the swap. That is up to 16 ms, for a sixth of all instructions, and nothing can pass a link's own queue.
  Only the wait inside the primary is under the goal, at a p99 of 8 to 10 ms. A shorter queue needs smaller messages, or sending paced by a clock.
- **burst, 10 ms.** Half of the wait is in the guest. It seems to look for input once a MiB, and writing and cutting a MiB takes 2 to 3 ms. Smaller epochs don't help, as each cut has a fixed cost that grows with the memory.
- **busy-disks and brownout, 12 ms.** The first store to answer alone has a p99 of 9 to 14 ms. The guest and the turn add about 1 ms.

## Cases that nothing was tuned to
| | Before | After |
|---|---|---|
| 48 writers on 12 crowded cores, and a host crashes | 97 / 969, 0.11, an outage of 1.1 s | 24 / 353, 0.19, 0.7 s |
| One VM rewrites 200 MB/s beside one that pays 1,500 times a second, on four cores | 3.2 / 13, 0.57 | 3.3 / 12, 0.26 |
| 6 writers, and the round trip grows to 4.5 ms | 8.5 / 14, 0.27 | 8.4 / 13, 1.0 |
| 6 writers of 512 MiB | Not run | 2.2 / 5.4, 1.0 |

The last showed an older fault. A delay between one and two times the aim was taken for a queue for ever, and the window stayed at 45 KiB.
To believe every lasting delay would let paths on one slow link drive each other's aims up. Believing only an even delay failed in the unit tests, because a full link is even too.
Now a delay is believed if it was hardly longer for 256 KiB. That is not sure to work: at a round trip of 3.7 ms, one run did 0.78.

In a shortened `disk`, where one backup's disk drops to 10 MiB/s, the p99 went from 680 to 313 ms. The rest is the slack: the outputs alone, 100 a second, use up their quarter while that backup works off its backlog.
A quick takeover rests on that bound, so it stays.

## A backlog that fed itself
`AWriterDoesNotOutrunASlowBackupThatHasNoSpare` passed by luck: with its start shifted by 1 to 24 ms, 10 of 24 takeovers took 3.7 to 6.2 s. A backup that keeps a guest from answering for 700 ms is forgiven its backlog,
and outputs then got a third as much again. Beyond about 800 KiB, that was more than the backup took in 700 ms. Once a backup lags by that long, the outputs' share now follows its speed instead.
All 24 then took 1.03 s or less, and stay as `ShiftedOverload`. A backup that cannot take even one epoch in 700 ms still falls behind.

## Fair shares
A VM is one process with one thread, and all have the same priority, so Linux already shares processors equally among guests. What a VM costs its daemons follows its bytes, which the windows share.
Nothing more was built for that. Exports now share one rate. The lowest priority was the other option, but a starved reader would hold the store's segments and threads.

Creating 200 VMs on three hosts deposed none on 12 cores. On four cores of a machine with a load of 220 it deposed 25, all from the busiest host, for bad links.
Most likely that host took its own waits for a processor for the links' delay. It now leaves out a delay that the lateness of its own ticks explains.
A scenario fails without that. The one further run on four cores deposed none, but at half that load.
