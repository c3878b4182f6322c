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
