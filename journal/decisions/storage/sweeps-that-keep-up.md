# Sweeps that keep up

## The problem

One thread read, decoded and counted every leaf of every replica in every sweep. With dense.toml's 60 replicas that is 18 pages of index for each block logged, and the log waited for it.
In a profile of 12 such VMs, sweeps took 8.6 µs for a block on its three hosts. About half was the index, and half the moving of live pages.

## The design

| Change | Why |
|---|---|
| A leaf's count by segment stays in memory, and a sweep passes over a leaf that needs no work | Most pages of large VMs are cold. `storage-bench cold` spent 1.44 s of CPU on sweeps, and now 0.27 (one run each, on a shared machine) |
| Up to four lanes, each with replicas and a segment of its own | Nothing is shared while they work, so they need no lock, and the simulator runs the same code |
| Counts in a vector, a page's first link in place, and leaves parsed into room that is kept | A tree was searched three times for each link, and each page cost an allocation |
| A store with over 32 MiB of leaves sweeps less often, down to once a GiB | Under random writes every leaf changes in every sweep. The log may still be at most 2 GiB ahead, so the longest start is no longer |

Counts that are updated at each write were not built. An overwrite would have to read the page's leaf to learn where the old bytes lie, and applying a checkpoint reads nothing now.
Nor is a count kept for a leaf whose pages lie in over 32 segments. That could take 2 GiB of memory for each TiB, and one of so many segments is cleaned in most sweeps.

## What went wrong

A new order of tasks made `AFullStoreStillCleansDeletesAndServesTheOthers` stall, by a fault that was there before. The log ran out of room just short of a period, and the rule that sweeps when room is gone
did not allow for the room that is kept for votes and for logged checkpoints. A sweep now starts once more has been logged than the log has left.

## What is left

`storage-bench dense` gives one store 300,000 blocks a second, in RAM. On a shared machine it logged 290,000 to 450,000 a second while it cleaned, on about 2 cores beside the generator's.
It fell seconds behind only while its file was growing, although a free segment was always ready. The whole of dense.toml was not run.

In the 12 VMs, sweeps took 0.91 of the runners' time where they had taken 1.06. Such a store is small and all of its leaves change, so only the third change applies. This is that profile, in µs for a block on its three hosts, at a load that made all of them a third dearer than on a quiet machine:

| | All | Of which |
|---|---|---|
| Writes | 12.7 | The kernel's copy and its work for each page, 4.0. Spinning on the kernel's lock of the file, 1.9. The cipher and checksum, which read cold memory, 2.0. Wake-ups, 1.5 |
| Sweeps | 8.4 | Reading and encrypting the 0.3 pages that move for each one logged, 2.8. Leaves, 1.6 in their five largest functions |
| Guests' reads | 4.1 | Wake-ups, 1.0. Finding the page in memory, 0.5. The rest is spread thin |
| The index | 1.0 | Cache misses |

So the store alone is over the 20 µs that were the aim for all of a block's way, and no one part is large. Its ceiling in RAM is the lock: every write and every allocation of `data` holds it. Several data files would lift that.

A guest's read is still two `pread`s, of the leaf and of the pages. It no longer asks the kernel to prefetch a single run. Each leaf is read about once between two sweeps, so a cache of them would seldom be hit, and the kernel's already has them.
