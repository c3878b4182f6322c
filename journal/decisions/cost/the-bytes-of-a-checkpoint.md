# The bytes of a checkpoint

**Problem.** Runners and the store's threads took a third of the hosts' time for an instruction, and more of a block's. The machine was [as crowded](one-epoch-for-each-wake-up.md) as in the other entry,
so parts were timed alone where that was possible, on checkpoints recorded from three-host forms of gateway.toml and peak.toml.

| A checkpoint, on average | gateway | peak |
|---|---|---|
| Bytes; packed | 21,000; 9,800 | 23,000; 14,000 |
| Patches to memory; their ranges | 73; 230 | 24; 76 |
| Of those patches, in one MiB that seems to be the heap of the guest's kernel | Half | |

## The index
All three replicas enter every patch. Each was appended to its page's ranges, which were merged at each doubling, and each missed the cache at its leaf, its change and its ranges in turn.

| µs to enter a checkpoint, with 40 replicas and cold caches, two runs | gateway | peak |
|---|---|---|
| Before | 105, 96 | 39, 47 |
| Ranges over 2 KiB are patched in place, marks are bits, and leaves are found without the map | 99, 81 | 38, 42 |
| Before, on the other half of the replicas, whose input was warmer | 93, 84 | 34, 40 |
| The same change there, and all of a checkpoint's places are fetched together first | 64, 52 | 25, 28 |

The guess was that copying cost the most, as `memmove` and `merge_ranges` led the profile. It was the misses inside them: the first change gave about 9% and a seventh less memory, and both together a third.

## Reading from peers
OpenSSL 3.0 moves the rest of its read-ahead buffer before each record. The stream now reads ahead itself. In dense.toml the bulk threads' `memmove` fell from 2.1 to 1.8 times their cipher's time, which is 4% of those threads.
That is far less than was [suspected](../../measurements/where-dense-spends-its-time.md). The rest is the first touch of cold memory, by the copies into and out of OpenSSL.

## More frames for a quick disk
A host of dense.toml logs 2,600 frames a second, and a frame's cipher, sum, write and hand-offs take about 0.7 ms. That all but fills two places. So the log has four while most large writes show that the disk does four in 2 ms.
A slower disk has two, as before. On a quick one an output can find 2 MiB ahead of it, where it found one.

**The gain is not shown.** With 48 VMs on 22 crowded cores, four frames did 39% of the blocks where two did 33%, but that run was short of processors, and a block cost a seventh less in it for no known reason.
`storage-bench burst` in RAM took 2.2 and 1.8 s, against 3.6 and 1.7 before, and its small appends' median wait was 20 and 13 ms against 13 and 7. The best evidence is the earlier quiet run, where more bytes in flight did 16% more.
The guess that busy processors make writes look slow, and so shrink them, was wrong: under 3% of writes found the disk marked as slow.

## Tried, and not taken

| | Result |
|---|---|
| LZ4's acceleration at 4; 8; 32 | Packing took 12%; 25%; 60% less than its 45 µs, for 7%; 21%; 63% more bytes |
| A packer of our own that finds only long repeats, and writes LZ4 | At best half the time to pack, and a third or a half less to unpack, for 32% more bytes on gateway and 10% on peak. Narrow links and slow disks would pay for that |
| Twins aligned to pages; in huge pages | Comparing a page took 900; 860 ns, against 940 |
| Prefetching twins only into the second cache, or two pages ahead | 970 to 990 ns. Comparing is bound by memory, at 9 GB/s |

## What is left
Shares of the hosts' time for a block, with 48 VMs of dense.toml in a store that cleans:

| Threads | % | Mostly |
|---|---|---|
| Bulk connections | 20 | The kernel's TCP 30%, four copies around OpenSSL 20%, the cipher 12% |
| The log's writers | 17 | `pwrite` 50%, the cipher and the sum 29% |
| Sweeps | 15 | Reading, copying and encrypting what moves, which was about 0.75 bytes for each one logged |
| Runners | 13 | Sleeping and waking 23%, two copies of each block 16%, comparing 11% |
| The core; the store's loop; growth; guests' reads | 10; 7; 7; 4 | Flat |

No function has over 9% of the whole. The largest steps left are TLS records that are encrypted straight from the checkpoint, which OpenSSL cannot do, and less cleaning, which needs [more room](../storage/growth-and-several-files.md).

A packed checkpoint is unpacked five times, at 12 µs each: once to check it on each backup, and once to apply it on each replica. Keeping the result would save three, but hold up to 16 times the log's bytes.
A service changes about 35 scattered pages of that heap in each checkpoint, and each is compared, summed and entered three times.
