# Small patches: chains, merged in memory

## The problem

The [first form of the store](segment-store.md) left each patch where the log had put it, and made a page a chain of up to 32 such places
on the disk and 32 more in memory. Most checkpoints are packed as one LZ4 block of up to 128 KiB, so each link cost a read, a decryption
and the expansion of a block. Python changes a few bytes in most of its pages at every checkpoint. `tests/test_cpython.py`, which moves such a
guest twice a second, took 73 s with flat images. With those chains it had run 450 of over 1,000 cases after 11 minutes. The thread that gives runners their
pages spent 28% of keeld's time in LZ4 and 11% in copying. Every failover of such a guest paid the same.

## Options

| Option | Result |
|---|---|
| Keep the expanded blocks for one request of 16 pages | 115 cases in 65 s: far from enough |
| Only fold at 8 links | Not built. It leaves 8 expansions for each page, and those since the last sweep |
| Log patches unpacked | Not built. Packing halves the bytes of steady.toml ([threads.md](../cost/threads.md)) |
| Keep small patches in memory, merged, until the sweep writes one link for each page (in use) | The test passes, in 117 s at a load average of 20. LZ4 is 2% of the cluster's time |

A link is now a patch that stands alone, and those of neighbouring pages lie side by side. Only a whole page is still read from a packed
block, at most once. The price is that a changed byte is written a second time, unless it is overwritten before the sweep.

The test's time follows the machine's load, so the old store's 73 s cannot be compared with it. A later run took 262 s at a load average of 95.

## Chains against rewriting the page

`storage-bench churn|patches --least 16MiB --seconds 24 --longest-chain N`, one run each, side by side, counting the second half. The log wrote 1.11 to 1.17 bytes for each byte
appended. `churn` has the mix of churn.toml: patches of 8 to 512 bytes, and disk blocks. `patches` has only patches, of 16 to 1,024 bytes. Neither compresses.

| Longest chain | `churn`: sweeps' bytes for each | Cores | MiB held for 384 of pages | `patches`: sweeps' bytes for each |
|---|---|---|---|---|
| 1: each sweep rewrites the page | 4.64 | 2.2 | 1,276 | 8.28 |
| 8 | 1.14 | 1.4 | 924 | |
| 16 (in use) | 1.04 | 1.4 | 932 | 2.01 |
| 32 | 1.05 | 1.4 | 940 | |

Beyond 16, cleaning folds a chain before its length does. Chains of under 1 KiB are merged at half that length, since that is cheap, and they are what an interpreter makes.

## Other localities and sizes

The `cleaning-*` workloads overwrite their stores three times before they count. [Past measurements](../../measurements/past-figures.md#a-store-that-cleans) has their figures.
The worst was `cleaning-scan`, at 4.3 bytes for each byte sent: a patch of half a page was logged, written again by the sweep, and soon folded. A page's first patch of 1 KiB or more
now stays in the log, unless its checkpoint is packed. That gives 3.4. **The target of 3 is missed there, and narrowly by `cleaning-patches`.** What remains is the page itself:
in twice its size there is room for only a page of patches, so it is written again for every 2 to 4 KiB that change.

All four also ran for their full five minutes, in RAM, at a load average of 90. No check was violated, and `cleaning-patches` did 92% of its work and the others all. Their
p99s of 88 to 291 ms are those of a starved machine. They have not been timed at full length on a quiet one.

## Resuming

A 2 GiB VM still resumes later than from flat images, which a runner read by itself with one call. A request now goes to the daemon, which reads a leaf, decrypts and checks.
Reading neighbouring links as one, and not looking ahead after data, took a failover's first output from 9 and 13 ms to 7.6 and 6.1, against 4 to 7. Keeping decoded leaves was not tried.

## What went wrong

- My first version of that let a large patch in the log lie over older patches that were still in memory, in a layer beneath, and a read applied them in the wrong order.
  The crash test missed it, since it reads only after a start. The benchmark's comparison of replicas found it, and so did a test with real threads, once in twelve runs.
- Changes were first kept in one `std::map` for each replica. Entering a patch took 16% of the benchmark's time, in cache misses. A table for each leaf takes half of that.
- On separate machines a guest resumed from a cold disk in seconds, because each link was read only after the one before. A request's links are now prefetched together.
