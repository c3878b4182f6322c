# How a commit reaches the disk

## The problem

Under steady.toml a checkpoint took 1.0 ms from `Store::append` until it was durable, of which its own write and sync took 0.47
([threads.md](../cost/threads.md)). Bursts took twice as long as with flat images, and on a slow disk a quiet VM waited for two frames of 512 KiB.

All figures are from a 32-core virtual machine with ext4, no journal, and a virtio disk with one queue and no FUA. The programs had twelve cores and
the disk to themselves, while other work kept the load average at 20 to 60.

## Small commits

A throwaway program gave six logs on one disk 2,000 Poisson arrivals a second each, of 3,000 bytes, and timed each from its arrival. There were two rounds.

| Write | Blocks | Frames in flight | p50, µs | p99, µs | Cores |
|---|---|---|---|---|---|
| Cached, then `fdatasync` (as before) | Only allocated | 1 | 594, 491 | 1,453, 1,032 | 1.6, 1.4 |
| | Written before | 1 | 422, 337 | 2,507, 945 | 1.4, 1.2 |
| `O_DIRECT` and `O_DSYNC` | Only allocated | 1 | 612, 476 | 2,411, 1,542 | 1.5, 1.4 |
| | Written before | 1 | 432, 312 | 1,913, 1,448 | 1.4, 1.2 |
| | | 2 | 366, 295 | 992, 644 | 1.4, 1.3 |
| | | 4 | 355, 295 | 1,818, 1,557 | 1.4, 1.2 |
| The same by io_uring, from the event loop | Written before | 1 | 290, 219 | 1,291, 606 | 0.7, 0.7 |
| | | 2 | 244, 214 | 3,832, 518 | 0.8, 0.7 |

- **Blocks that were written before gain most.** The first sync of an allocated block also converts its extent and writes the inode. So the pool fills
  new segments with zeros, but only while frames average under 32 KiB. That doubles the log's bytes in a store's first lap, and costs nothing after it.
- **A second frame in flight gains a little, and more gain nothing.** Its price is in recovery, since a later frame no longer proves an earlier one
  durable. Each frame says what was acknowledged when it began, and names the start that wrote its predecessor.
- **`O_DIRECT` gains nothing that could be told from noise**, and would leave a resumed guest's pages out of the cache. Writes stay cached, with `O_DSYNC`,
  and each thread has its own descriptor so that none can take another's error.
- **io_uring is the quickest, by 0.1 ms and half the CPU, and is not used.** Docker's default seccomp profile refuses it, and the library that imitates
  a slow disk cannot see its writes, so every test of slow disks would need another mechanism. Instead the log's thread runs the completion itself.

In the store (`storage-bench steady --seconds 6`, whose spike saturates the disk), in turn:

| | p50, ms | p99, ms |
|---|---|---|
| Before | 1.30, 1.55 | 3.6, 4.8 |
| Two frames, no zeros | 1.51, 1.42 | 5.3, 4.4 |
| One frame, zeros | 0.94, 1.09 | 3.0, 3.6 |
| Two frames, zeros (in use) | 1.06, 0.90 | 4.6, 3.5 |
| Three frames, zeros | 0.86 | 3.5 |

With six logs on one serial disk the second frame is within the noise. It stays for bursts, and for a host that has its own disk: one log alone went from a p99 of
701 and 597 µs to 490 and 553.

## Bulk beside commits

Three hosts each wrote 384 MiB in pieces of 512 KiB, beside a 4 KiB commit every millisecond.

| Bulk | MB/s for each | Commit's p50, µs | p99, µs |
|---|---|---|---|
| Cached, one at a time | 478, 494 | 481, 544 | 1,452, 1,480 |
| Cached, three at a time | 671, 701 | 1,471, 1,440 | 3,463, 3,454 |
| Direct, one at a time | 577, 453 | 701, 719 | 1,289, 1,669 |
| Direct, three at a time | 650, 617 | 2,003, 2,190 | 6,650, 6,897 |

I had planned a lane of its own for large bodies. But a commit waits in the device for whatever is in flight, whichever lane wrote it, so that was not built.
What matters is how much is in flight. Two faults were found by reading instead:

- A frame was divided equally among the VMs with anything to write, and what the small ones left was not handed on. A burst beside three neighbours' commits
  got a quarter of each frame. The shortest queues now go first.
- A sweep's writes stood in the log's one queue. They now run beside it, one at a time.

On a slow disk the size of a write halves while writes take over 20 ms more than twice the quickest. If the least size is still late, that time becomes the
quickest, and the size grows again. Without that rule a disk with slow syncs would be held to 64 KiB for each.

## What the second frame broke

Seed 9553 of the crash test lost acknowledged frames in silence. A stop tore the write of `acknowledged`, and one of the last frames then rotted. With one frame in flight, the frame
whose mark was torn proved all before it. With several it does not. The file now holds its number twice, so that a torn write leaves one, and a start also reads the frames of later segments.
