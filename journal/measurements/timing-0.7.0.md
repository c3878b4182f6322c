# Timing 0.7.0 against 0.6.0

Old is 848b1446, and new is 04a2b9bf. Later changes were not timed. **Payers' tails are much shorter, but `dense` got worse: two of its three runs had a p99 of over a second.**

**Method.** An otherwise idle 32-core AMD EPYC VM with 128 GiB, on a host with other tenants. Three passes of each commit in turn, old first, with no warm-up pass.
Each commit ran its own `keel bench FILE --duration S --json --dir /dev/shm/timing`, so a difference may be the generator's too. 72 GiB of memory was written and freed first.

Both used the new commit's files, with `warmup_s = 2`, `drain_s = 10` and `filled = 0.05`. So the VMs were nearly empty, and steady ended before its spike.
In paying-writers the links were slow from 1 s and the disks from 6 s, for 3.5 s each. Its percentiles are of all instructions, since none is undisturbed.
The cores waited for the host for 3, 4 and 8 s in the old passes, and for 3, 10 and 2 s in the new ones.

In all 30 runs `lost`, `duplicated`, `violations`, `undecided`, `unanswered`, `unsettled` and `needless_failovers` were 0. **Every run missed one of its file's limits.**
`background_done` was 1 except in dense. Figures are in the order of the passes.

| Workload | Figure | Old | New | Verdict |
|---|---|---|---|---|
| steady, 6 s | p50, ms | 1.59, 1.48, 1.72 | 1.91, 1.72, 1.63 | Noise |
| | p99, ms | 3.95, 3.64, 4.18 | 4.13, 3.80, 3.54 | Noise |
| | Cores | 4.9, 4.6, 5.2 | 5.8, 5.3, 5.1 | Perhaps worse |
| paying-writers, 10 s | p50, ms | 7.4, 7.1, 6.2 | 6.2, 5.9, 5.5 | Better |
| | p99, ms | 151, 104, 138 | 33, 30, 30 | Better |
| | Cores | 5.4, 5.0, 5.4 | 6.5, 6.3, 6.4 | Worse |
| peak, 4 s | p50, ms | 9.9, 9.4, 11.7 | 8.9, 9.4, 9.1 | Noise |
| | p99, ms | 273, 237, 556 | 23, 31, 26 | Better |
| | Cores | 19.4, 19.3, 18.8 | 20.1, 19.8, 19.9 | Slightly worse |
| dense, 5 s | p50, ms | 5.8, 5.8, 5.9 | 12.8, 5.4, 6.7 | Worse in two |
| | p99, ms | 14.9, 14.8, 16.6 | 1,869, 13.7, 1,195 | **Far worse in two** |
| | `background_done` | 0.72, 0.74, 0.74 | 0.37, 0.66, 0.39 | **Worse** |
| | Cores | 20.4, 19.8, 20.3 | 13.9, 20.5, 14.8 | Less work was done |
| national, 3 s | p50, ms | 2,398, 2,216, 2,216 | 461, 768, 880 | Better, but overloaded |
| | p99, ms | 4,545, 4,033, 4,369 | 3,102, 3,465, 3,657 | Better, but overloaded |
| | Cores | 19.4, 19.0, 18.6 | 20.1, 19.3, 20.2 | Slightly worse |

The cause in `dense` [was found later](../bugs/storage/a-passing-wait-looked-like-a-full-store.md). Its two bad runs were in the passes that waited least for the host, and left processors idle, which suggests a stall.
These runs cover only a nearly empty store's first seconds, so [its growth](../decisions/storage/growth-and-several-files.md) is the first thing to check. They do not show whether a longer run recovers.
Growth for a fast log was taken out after these runs. They do not show that it was the cause.
