# Turns at the log

## The problem

On a disk that is the limit, an output waited for a free place among two frames in flight, and then went out beside other VMs' bulk. Those frames were sized to 20 ms.
Shortened runs of busy-disks.toml and brownout.toml had p99 waits of 135 and 60 ms, on four cores of a shared machine.

## The design

| Change | Why |
|---|---|
| Hurried frames have places of their own in flight | An output waits for no turn, and bulk keeps its own places, so it needs no rule against starving |
| Fair queueing by bytes, in place of equal shares of each frame | With 60 busy replicas a share was 8 KiB, so about every second page lay in two frames. The index kept such a page in memory, and a sweep wrote it again. The same count of bytes is the budget for hurrying |
| Writes are sized to 3 ms plus two syncs | The time of a sync is now the mean of small writes that were alone. The quickest write ever seen would hold a noisy disk at the least size. Writes are timed on their worker, so a busy loop does not count |
| No zeros while frames are full | A slow disk makes every frame small, which would pass for a quiet log and double its bytes |
| The file grows outside the lock that every write takes | Allocating a segment took 3 ms on tmpfs. The kernel's own lock on the file remains |

The price is padding: a frame of whole pages leaves most of its last block empty, which is an eighth of a frame of 32 KiB.

The gain has not been shown, and the changes were not timed one by one. The only run after them, of the shortened busy-disks.toml, was on twelve cores at a load average near 120.
It had a p99 of 100 ms and did 48% of the work, against 47% before, and it included the shorter queues between hosts.

## What went wrong

`OverwritingNeverStopsInAStoreThatIsFourFifthsFull` stalled, by a fault that was there before. A store asked whether another sweep would gain only in the instant when one ended, and only if it was full then.
It now asks when it is first full after each sweep.

## The cipher

AES-128-CTR, in µs for bytes that are in the processor's cache, the best of five rounds:

| Library | 4 KiB | 64 KiB |
|---|---|---|
| OpenSSL 3.0 | 0.61 | 7.4 |
| libgcrypt 1.10 | 0.27 | 4.3 |
| libipsec-mb 1.3, with its key already expanded (in use) | 0.14 | 1.8 |

Each thread that reads or writes the store pays 200 KB and 0.8 ms once, and every running VM has such a thread. A test compares the keystream with OpenSSL's.

## Direct writes were not built

A throwaway program timed 256 KiB writes and reads of four pages on ext4, once, on the shared machine. The figures are µs of CPU for a block.

| Cached write | Direct write | Read from the cache | Read from the disk |
|---|---|---|---|
| 2.1, and 0.2 to evict it | 1.5 | 0.9 | 14.8 |

Cleaning reads about 0.4 blocks for each one logged, and reads the oldest. So while a store fits in memory, direct writes would save 0.8 µs and cost 5, unless a cache of our own held all of it.
A store that is far larger than memory may gain, and was not measured.

A second program wrote 512 KiB with `O_DSYNC` on two threads, beside a commit of 8 KiB every 2 ms, in alternate rounds of 192 MiB. In the seven rounds of each that overwrote,
cached writes gave 1,840 to 2,280 MiB/s at 1.0 to 1.2 µs a block, and direct ones 1,670 to 2,660 at 0.5 to 0.8. The commit's median was 0.3 to 0.4 ms against 0.4 to 0.5.
On new blocks it was 0.7 against 1.3. That is no reason to change. A disk that had taken 30 GB in the same run was not measured.
