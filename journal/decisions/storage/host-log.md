# One log for each host, with large checkpoints beside it

## The problem

Every output waits for a disk sync on two hosts. Under steady.toml six hosts make about 12,000 small appends
a second, and 60,000 at the spike. Under burst.toml three hosts each log 614 MiB beside such appends.

All figures are from a 32-core EPYC virtual machine: Linux 7.3, ext4 with no journal and with `discard`, on a
virtio disk with one queue, a write-back cache and no FUA. "Busy" runs shared it with other work, at load
averages of 20 to 40; "quiet" runs had a machine of their own, whose disk still varied a lot between runs.
Variants were run alternately. The commands are `build/test/storage-bench steady|burst|disk`.

## What a sync costs

Throwaway programs, 8 KiB at a time, the four variants interleaved, on the busy machine:

| Way | p50 | p99 | CPU |
|---|---|---|---|
| `O_DIRECT` into written blocks, then `fdatasync` | 110 µs | 404 µs | 35 µs |
| The same with `O_DSYNC` | 94 µs | 392 µs | 31 µs |
| Through the page cache | 128 µs | 465 µs | 50 µs |
| `O_DIRECT` into a growing file | 190 µs | 599 µs | 75 µs |

So segments are written once and reused. `O_DSYNC` was left out for now: it saves 16 µs here, and would put the
write and the sync in one call that the fake disk could not cut in two. It should gain more on a drive with FUA,
which was not at hand. With no journal on this file system, the effect of journal commits was not measured.

The disk serves one request at a time: six writers together got 15,600 commits a second. So what delays a commit
is whatever is ahead of it. Beside three bulk writers on an otherwise idle machine:

| Bulk writes of | Bulk, MB/s | Commit p99 |
|---|---|---|
| 128 KiB | 2,050 | 0.7 ms |
| 512 KiB | 3,250 | 1.5 ms |
| 2 MiB | 3,930 | 3.0 ms |

Bulk goes in pieces of 512 KiB.

## A shared log or one for each VM

`storage-bench steady --seconds 10 [--log-per-vm]`, busy machine. The flag gives each replica a store of its own,
so both sides run the same code.

| Log | p50, ms | p99, ms | Syncs a second | Cores, with the load |
|---|---|---|---|---|
| Shared | 0.60, 0.59, 0.67 | 20.5, 20.4, 15.6 | 9,500 | 2.7 to 2.9 |
| For each VM | 1.70, 1.22, 1.48 | 21.7, 24.5, 28.5 | 14,600 | 3.5 to 3.6 |

Separate logs spend all the syncs that the disk has, and then queue. They also need two segments and several
threads for each replica: 480 MiB on a host with 60. The shared log won. Its price is that one VM could pin it,
which the snapshot prevents by carrying unapplied checkpoints along.

## Large checkpoints: in the log or beside it

`storage-bench burst --seconds 6 [--bulk-from 2MiB]`, with checkpoints of 1 MiB, busy machine. The flag puts them
in the log, in order of arrival.

| Bodies | Neighbours' p99 in a burst, ms | Median burst, s |
|---|---|---|
| In bulk files | 15.6, 13.7, 24.2 | 1.4, 1.3, 2.2 |
| In the log | 225, 159, 194 | 6.2, 5.5, 6.5 |

Part of the second row is that the log is smaller than the bulk files, so its bursts also force write-back.
Cutting bodies into fragments inside the log was considered and not built: every small commit would carry one.
Bulk files cost a second sync for each large checkpoint, but let one be of any size, and let a snapshot keep
one without copying it.

The first version synced each body alone and started cleaning in mid-burst. Sharing a sync between up to 4 MiB
of bodies, and cleaning 1.5 s later, with the other changes from 01d3037 to 36573f3, on the quiet machine:

| | Median burst, s | Neighbours' p99 in a burst, ms | Start after two bursts, s |
|---|---|---|---|
| 01d3037 | 2.5, 3.1, 3.3 | 4.2, 139, 6.4 | 5.0, 2.1, 2.2 |
| 36573f3 | 1.2, 1.6, 1.3 | 6.8, 9.5, 22.7 | 1.4, 1.5, 1.5 |

The target of one second is missed. Three logs of 614 MiB in a second need 1.85 GB/s, and three plain writers
got 1.6 to 2.7 GB/s from the busy machine's disk. A faster burst also costs its neighbours a few milliseconds.

## A torn tail or damage

Both are a frame that fails its checksum. Only one frame is unsynced at a time, so any later frame proves damage.
That leaves the newest frame. A checksum in each sector would tell the two apart only if sectors never tear.
A second sync would double the cost of a commit. The store instead writes a 16-byte mark to the page cache after
each sync. It survives the daemon's death at once, and a power loss after the kernel's next write-back.

I first ignored an error in writing the mark, as only weaker evidence. Seed 16454 of the crash test failed that
write, acknowledged the frame, flipped a bit in it, and lost it silently. The error now stops the disk.

To see that the tests can fail, twelve safeguards were removed one at a time, most of them syncs. Eleven were
caught. The twelfth, that a task already queued writes nothing after a failed sync, now has a test.
