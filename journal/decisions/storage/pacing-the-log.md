# Pacing the log through a sweep

## The problem

In a store that had reached its volume, [each sweep stopped the log](../../bugs/storage/cleaning-stops-the-log-for-a-whole-sweep.md), and so the writers' payments, for up to 6.7 s on 3,000 MiB. Three ways of pacing by the sweep's progress had failed. All three shared out the room that was left, and none saw to it that any was.

## The design

| Part | Why |
|---|---|
| The store aims lower, by the room that the log needs during one sweep | So a sweep starts while there is room to share |
| A sweep moves into the reserve that is kept for it, and leaves the rest to the log | That reserve was deducted twice, once as kept and once as planned |
| During a sweep, the log's rate is its room divided by twice a sweep's time | The rate falls with the room, so the room does not run out. A sweep that overruns counts with the time that it has taken |
| The room is divided by what a byte has lately cost | A small patch takes its place in the log, and twice as much again of the reserve |
| Each VM also has turns of its own, at half an equal share | A light VM does not wait behind a heavy one, and none starves |
| A sweep that held the log is followed by the next at once | A log that ran free in between would open the windows of flow control |

The protocol did not change. A paced store is a slow disk to it, and it already holds bulk at the guest and lets outputs pass.
No answer rests on the pace's clock: `has_room` still says what fits, and a sweep still frees nothing before both roots are synced.

## What each part gains

On the fake disk, in a volume of 300 segments: the most segments that sweeps wrote while the log stood still. About 5 is the floor, since the fake's timers fire at random.

| Pages, VMs, bytes in a patch | Before | The room alone | With the pace |
|---|---|---|---|
| 50%, 3, 4,000 | 30 | under 10 | 6 |
| 70%, 4, 300 | 39 | 35 | 6 |
| 80%, 7, 4,096 | 19 | 20 | 5 |
| 80%, 1, 4,096 | stops for good | 19 | 6 |

On real processes, with the stores 70% full and 50 payments a second for each VM. Each row is one run, on a machine with a load of 50 to 80. A *writer* offers 5,000 blocks a second, and a *scatterer* changes 100 to 500 bytes in 20,000 pages a second.
A real disk is ext4 on a loop device with direct I/O, and the other hosts' volumes are in RAM.

| Volume, disks | VMs | Time | Longest gap | A host's crash | Of the offered writes |
|---|---|---|---|---|---|
| 3,000 MiB, held to 250 MiB/s (the bug's case) | 3 writers | 60 s | under 0.2 s; it was 6.7 s | | 59% |
| 3,000 MiB, two real | 2 writers, 1 scatterer | 80 s | 0.27 s | 0.53 s | 36% |
| 14,300 MiB, one real, which every commit needed for 200 s. All on four shared cores | 3 writers, 1 scatterer | 480 s | 0.46 s | 0.65 s | 17% |

## What failed

- **Two thirds of the room to the sweep.** There were no gaps either, but the store settled with most of its spare room empty and little dead. The bug's case wrote 39% of its blocks, and 62% once the log came first (40 s, one run each).
- **Counting only the logged bytes.** With small patches the room ran out within a sweep that took longer than the one before: a checkpoint waited for 36 segments, and for 12 after this and the change above.

## What was not built

**A sweep of bounded size that frees as it goes.** Only the leaves say what a segment holds, and random writes change every leaf between two sweeps. So a sweep must pass over all of them before any segment is free, and writes about 1% of the pages for them alone.
A bound would need a list of pages in each segment and roots for parts of the index, which is a new format. With the pace, no wait depends on a sweep's length, so it was not needed for the gaps.

It would be for throughput on volumes of terabytes, where the leaves outweigh the 2 GiB that may be logged in one sweep. That is by reckoning, and was not run.

## What is left

- At 80%, with patches, the fake's volume leaves the log only two to five segments, and it still stood for a sweep now and then (19 and 23 segments). A real volume has over twice as many segments, but was not run so.
- A tight store sweeps in one lane, with one write at a time. In the bug's case the disk took about 165 of its 250 MiB/s, so guests are slowed more than they need be.
- A copy is paced like any other write. In both runs with a crash, one VM or more was still unprotected 30 to 50 s after the host's return.
