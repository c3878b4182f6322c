# Applying to the images, and writing them back

## The problem

The log can be reused only once the images hold its checkpoints durably. Under steady.toml about 50,000 scattered
pages a second are patched on one disk, which takes 120,000 to 145,000 random writes a second when it does
nothing else. With the first version, `storage-bench steady` wrote back 47,000 to 53,000 pages a second and its
appends had a p99 of 9 ms or more, against 0.4 ms for a bare commit. [host-log.md](host-log.md) describes the
machine and the terms busy and quiet.

## `pwrite` or `mmap`

| 200 bytes into a cached page | File filled 4 KiB at a time | Filled 1 MiB at a time |
|---|---|---|
| `pwrite` | 1.0 µs | 3.7 µs |
| `mmap`, first touch; again | 1.4 µs; 0.08 µs | 0.4 µs; 0.06 µs |

A mapping is far cheaper for hot pages. But a full disk or a read error arrives as `SIGBUS`, and a touch dirties a
whole folio. The store uses `pread` and `pwrite`, and sorts the patches of all waiting checkpoints so that a page is
written once.

The last column was a surprise. Long writes and read-ahead make ext4 cache a file in large folios, and each later
small write walks all the folio's buffers. So images are written two pages at a time, with read-ahead off. Against
16 pages, the median burst took 1.15 s instead of 1.33 s, in one busy run each.

## How fast to write back

Commits of three writers, beside one `sync_file_range` loop over scattered pages:

| Pages in each call | Pages a second | Commit p99 |
|---|---|---|
| 16 | 67,000 | 0.5 ms |
| 64 | 122,000 | 0.8 ms |
| 256 | 145,000 | 1.6 ms |

A plain `fdatasync` of 50,000 such pages takes 150 to 210 ms. So the store tracks dirty pages itself, sends a few at a
time, sweeps again over what was dirtied meanwhile, and syncs when few are left.

1. **A fixed rate**, 32 pages a millisecond, with a log of 256 MiB (01d3037). That is gentle for one host, but six
   of them take the whole disk. And a round came every 7 s, too often for patches to share a write.
2. **Spread over 10 s**, faster only once the log is half full, with a log of 1 GiB (36573f3).
3. **The same, but following the log's growth from the round's start** (bf31e7a). Under the disk load,
   version 2 idled through the first half of its room and then could not finish in the second. It was not
   timed under that load on the quiet machine.
4. **Later, and spread over up to 60 s** (5e7f6a6). On the quiet machine, fio's commits kept a p99 of 0.6 ms
   beside 5,000 scattered writes a second, and 1 to 5 ms beside 15,000. A round squeezed into 10 s is far past that.
   The kernel's own write-back sets the longest wait, so the store reads `vm.dirty_expire_centisecs`.
5. **The same, 8 pages at a time instead of 32** (111ecb7, in use). Stack samples under steady.toml showed commits
   waiting behind the write-back's requests, also to write the inode block that the segment's new mtime dirties.

On the quiet machine, three runs each:

| | steady, 30 s: p99, ms | Pages written back a second | Start, s | disk, 14 s: p50, ms | p99, ms |
|---|---|---|---|---|---|
| 1 | 8.8, 19.3, 1,241 | 47,000 to 50,000 | 0.2 to 0.6 | 1,474, 798, 5,377 | 2,483, 1,188, 7,287 |
| 2 | 4.2, 47.8, 8.2 | 31,000 to 34,000 | 0.2 to 0.4 | 2.7, 24, 126 | 563, 1,743, 1,826 |

Each side's worst steady run is one in which the virtual machine waited 10 s or more for its own CPUs. This load
picks pages uniformly, which is harder than steady.toml's Zipf.

Later, steady for 38 s on the quiet machine:

| | p50, ms | p99, ms | Pages written back a second | Median start, s |
|---|---|---|---|---|
| 3 | 1.45, 1.22, 1.23 | 22.4, 6.3, 33.9 | 33,000 to 38,000 | 0.34 to 0.40 |
| 5 | 0.96, 0.96, 0.89 | 26.1, 4.7, 3.8 | 19,000 to 20,000 | 0.49 to 0.68 |

The p50 is better in each run, and the p99 in two of three. Part of the saving is only put off: version 5 starts its
first round later, so a longer run would write back more. The longer log makes a start slower, 1.4 s at worst.

## One pass that gives way

Version 5 still left steady.toml at a p99 of 30 to 77 ms, and bursts at 4.4 s on a good day. Timing each write-back step
showed three separate faults.

| Seen | Cause | Change |
|---|---|---|
| Single steps of 1.4 and 2.1 s | A file's sweep gave up when its guest kept pace, and synced all of it | One pass, which syncs only the stretch just written, by `msync` on a mapping that is never touched |
| A burst's disk was half taken by write-back | A round hurried as soon as the bulk files grew | It pauses during a burst, and hurries only from 65% full |
| The spike met a hurried round | A 1 GiB log was too short for it | 4 GiB, and a rest after each step that grows with the square of the step's time |

| burst.toml, one run each, with other work on the machine | Burst, s | Its p99, ms | Neighbours' p99, ms |
|---|---|---|---|
| Before (d762381) | 4.4 | 32 | 16 |
| After (cadbbde, with a window of 12 MiB) | 1.7 | 30 | 9.2 |

The longer log puts steady.toml's own first round off until after its 40 s. So docs/performance.md also gives a long run.

The first pass had the old fault in a new form. Paused for a whole burst in the middle of a sparse stretch, it would then sync
that stretch, now dense, at once. A stall of 1.6 s on a 1 Gbit/s link fits that. It now goes back over such a stretch, once.

On 32 GiB machines the kernel's background threshold seemed to come before the store's own limits: up to 350 MB went to
the disk at a time. The store now watches that threshold too, which has been tested only on the fake disk.

## A trickle is not a burst

A workload written to be unlike the others had two VMs that wrote up to 1 MiB at a time, 45 MB/s for each host. Its p99 went
from 4 ms to between 20 and 45 ms after some seconds, and once to 300 ms, while a bare write and sync beside it took 2 ms.
The first suspects were the kernel's write-back throttling and the inode block that each sync writes, since stack samples
showed commits waiting in both. Those only showed that the device's queue was long. Tracing the rounds showed why:

1. Any large checkpoint in the last 30 ms counted as a burst, so the round stood nearly still.
2. After 1 GiB without a pause it counted as a stream, whose schedule was in absolute shares. The round was at once
   a whole round behind, and took the entire disk.

A burst is now judged by the share of time that the bulk writer is busy, and a stream's schedule starts when it is noticed.
A rate in bytes was not used: a burst on a slow disk is slower than disk.toml's steady load on a fast one. That workload's
rounds now stay at the gentle step. disk.toml with four VMs had the same fault, and its p99 went from 31 to 6.4 ms, in one run each.

It was then timed against the commit before, alternately, on a machine whose disk stalls much more:

| | Before (029a516) | After |
|---|---|---|
| burst.toml: its p99, ms | 70, 378, 720 | 60, 78, 49 |
| ... its neighbours' | 41, 427, 680 | 29, 35, 23 |
| steady.toml: p99, ms | 13, 235, 7.6; 82, 20, 10, 9.0 | 1,113, 5,249, 7.4; 381, 27, 18, 21 |

Steady was worse in six pairs of seven, which is not explained. The change acts only during its set-up. In the last four
pairs a probe timed bare syncs beside it: the slow seconds were those in which the probe was slow too, and they did not follow the
amount left to write back, which was least in the worst run. The change was kept for the bursts and the trickle. A flush that
hurries through a stream may yet leave such a disk in a better state.

## What the test machine's disk is

`fio`, in this order:

| | |
|---|---|
| New data, the first 28 GB | 2,300 MB/s |
| New data after that | 480 MB/s, and requests take five times as long |
| Overwriting 256 MB again and again | 2,200 MB/s |
| Random 4 KiB writes over data just written | 90,000 a second |

That looks like a hypervisor's page cache with a limit on dirty pages. steady.toml's set-up writes 27 GB of images and as much
log, so a run starts at that limit, and how long the stalls last depends on what ran before. They came even in seconds when
Keel wrote nothing but its log. A long stream of large checkpoints is now written back as it comes, which leaves less for
after it: the write-back ended 13 s into the run instead of 26 to 40.

Writing a first fill only once, straight into holes, would halve the set-up. It needs an undo log, and was not built.

## Wrong guesses

- That zeroing segments ahead is always worth it. At 120 MB/s a host it doubles the writing, in small serial
  pieces. It is now skipped while frames average 64 KiB or more.
- That deleting is free. This file system discards as it frees, at about 0.5 ms a MiB, and everything waits. The
  last `close` of a removed image even ran on the core thread, and stalled a host for seconds. Files are now
  truncated 1 MiB at a time, and spare bulk files are mostly kept.
- That a copy could leave its pages to `end_copy`. A 2 GiB copy looked fast, then synced for 5 s while the log
  overflowed, and began again. It now waits for the disk beyond 1 MiB.
- That any page which the log will patch may fail its sum after a restart. The simulator flipped a bit outside the
  patched range, and a copy spread it to a second replica. The patches must now make the page right.

## What limits the disk load

Eight VMs at 5,000 blocks a second log 480 MiB/s and write back most of that again. The disk did 1.2 GB/s of this mix
for some seconds and then fell to about 470 MiB/s, apparently as the hypervisor's own cache filled. That is below what
the log alone needs, so appends stall. Twenty VMs were far out of reach: the first version logged 486 of the 1,200
MiB/s offered. Avoiding the second write would take images that point into the log, and give up flat files.
