# Small writes filled a store with patches

Found by a tester (a model), with `small-writes-fill-the-store-for-good`.

**How it showed.** Four services changed 300 bytes in random pages, and their pages took 62% of each volume. Within 45 s all hosts said that their disks were full, and no VM paid again. A restart did not help.

**Cause.** A patch is live until its page is folded. A tight store judged a segment only by its dead bytes, and paid for folds from half of what those freed. As patches grew, dead bytes shrank, until no sweep could prove a gain.
Yet a page that moves is folded at next to no cost. The way out was to move segments with nothing dead in them, which no sweep would choose.

**Fix.** A sweep counts, for each segment, the patches of the pages that begin in it. A tight store ranks segments by those and their dead bytes together (`Sweeper::choose_folding`), and keeps a reserve for the pages that grow when they are folded.
Such a sweep may free no room at all, since the patches die in other segments. So it runs only if room for the next sweep is sure to remain, and not after one that folded nothing.
The counts are only in memory. The first sweep after a start makes them, so a store that is already stuck gets out by itself, and no format has changed.

**Numbers.** On the fake disk, with a volume of 300 segments (37.5 MiB) and as many bytes again in patches. Each store that had stopped was then started with the fix, and went on, but for the last.

| Pages, VMs, bytes in a patch | Before | After: bytes swept for each one logged, the first filling included |
|---|---|---|
| 50%, 4, 300 | 2.6 | 1.8 |
| 62%, 4, 300 | stops | 2.5 |
| 70%, 40, 300 | stops | 3.9 |
| 70%, 4, 1,500 | stops | 2.9 |
| 75%, 4, 100 | stops | 6.7 |
| 80%, 40, 300 | stops | 7.7 |
| 80%, 4, 4,000 | stops | 6.9 |
| 72%, 1, 4,000 | 4.3 | 4.1 |
| 78%, 1, 3,000 | stops | stops |

The rows of 50%, 62% and 70% were measured before the two corrections below.

**Wrong guesses.**

- I first took a page's likely growth off its gain. For pages that compress, that estimate is as large as their patches, so they seemed to gain nothing, and such a store still stopped at 70%. Growth now only sizes the reserve.
- I first planned around patches only if they were a 16th of what moves. A store at 80% stops before it has that many. A 64th gets it out, and a lower share changed nothing.

**Cost.** 8 more bytes of memory for each segment that a counted leaf names. A store with too many pages folds its patches once before it comes to rest.

**What was left.** [A single replica did not reach 80%](a-single-vm-stopped-at-three-quarters.md), and a tight store [stopped its log for each sweep](cleaning-stops-the-log-for-a-whole-sweep.md).

**Tests.** `SmallWrites.NeverStopForGood` and the three of `FullOfPatches`, in full_store_test.cc. All nine fail without `choose_folding`.

**On real processes** the evidence is weak, since the machine was so short of processors that the guests wrote far less than they should.
With the fix, the case ended twice with no host full and all VMs protected. Without it, in one run, the VMs did not stop either, but one host was full 25 s after the writes, and three VMs were unprotected.
The control, with the fix, ran three times while a build had real-time priority on the same cores. One run ended with three VMs paused and no disk full, and one failed in its set-up. The third passed, after a silence of over 20 s amid failovers, and ended with two hosts still calling their disks full.
On an optimized build, which also paced the log, the case and its control each ran once more. Both ended with no host full and no VM silent.
