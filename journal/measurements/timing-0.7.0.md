# Timing 0.7.0 against 0.6.0

Old is 848b1446, and new is 2bceedee. **`peak`, `paying-writers` and `dense` are much better, and `steady` a little. The burst in `mixed-day` takes a fifth longer. No workload met all of its targets in every run.**
The slabs of the guest's kernel were taken out afterwards (de3185f3), and nothing was timed again. They had gained services 1 to 3%.

## Method

An otherwise idle 32-core AMD EPYC VM with 128 GiB and Linux 6.18, on a host with other tenants. Three passes of each commit in turn, old first, with no warm-up pass, on seeds 5171, 5172 and 5173.
70 GiB of memory was written and freed first. Each pass ran [short_runs.py](../../lab/bench/short_runs.py) with that commit's own `keel`, so a difference may be the generator's too: the new one speaks HTTP/2.

Both used the new commit's files, with data in RAM, `warmup_s = 2` and `drain_s = 15`. `peak`, `national` and `gateway` had `filled = 0.05`, and the others their files' own.
`steady` spiked from 5 s to its end. In `paying-writers` the links were slow from 0.5 s and the disks from 5 s, for 3.5 s each. `burst` had one burst, at 1 s.
`mixed-day` spiked from 0 to 9 s, burst at 1 s, and lost a host from 7 to 9 s. `site` lost its site from 2 to 6 s, and `brownout` was slow from 1 to 6 s.

| Pass | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| Seconds that the cores waited for the host | 23 | **886** | **213** | 6 | 11 | 5 |
| Its length, s | 218 | 347 | 204 | 323 | 178 | 231 |

So new 1 and old 2 were disturbed. When in each pass is not known; by the figures, from the second or third workload of new 1 until the fourth of old 2.

**A wrong guess.** I allowed 5 to 10 s for each workload's set-up and checks, and those that fill gigabytes took over 20. A pass began no workload after its share of the time, so the last in the list were left out.
`gateway-10k`, `flood`, `peak` over HTTP/1.1, `sizing-usual` and `sizing-busy` never ran. A dash below is such a gap. [The ordinary route](../decisions/cost/the-ordinary-route.md) has runs of `gateway-10k` from just before.

## Every run

In all 50 runs `lost`, `duplicated`, `violations`, `needless_failovers`, `resent`, `undecided`, `unanswered` and `unsettled` were 0.
Figures are in the order of the passes, and percentiles are of all instructions, in ms. The verdicts leave out the disturbed passes.

| Workload | Figure | Old | New | Verdict |
|---|---|---|---|---|
| steady, 10 s | p50 | 2.32, 5.37, 2.39 | 2.09, 2.13, 2.27 | Slightly better |
| | p99 | 5.44, 12.1, 5.68 | 4.47, 4.40, 5.06 | Better |
| | Cores | 9.2, 9.8, 9.2 | 9.0, 9.3, 9.7 | Noise |
| | `floor_p99_ms` | 0.10, 0.14, 0.09 | 0.08, 0.12, 0.15 | |
| paying-writers, 9 s | p50 | 7.73, 9.50, 8.42 | 4.68, 5.49, 6.47 | Better |
| | p99 | 88, 287, 111 | 70.4, 31.0, 29.4 | Better |
| | Cores | 5.7, 6.7, 5.4 | 5.3, 5.4, 5.9 | Noise |
| | `background_done` | 1, 0.98, 1 | 1, 1, 1 | |
| dense, 6 s | p50 | 6.42, 9.09, 5.96 | 7.80, 5.73, 6.18 | Noise |
| | p99 | 15.9, 17.7, 42.7 | 40.6, 16.4, 15.8 | No worse, and no stall |
| | Cores | 17.2, 14.6, 18.6 | 18.1, 24.0, 23.7 | More work was done |
| | `background_done` | 0.605, 0.311, 0.695 | 0.693, 1, 0.985 | Better |
| peak, 4 s | p50 | 19.7, 721, 11.1 | 776, 7.35, 7.95 | Better |
| | p99 | 716, 2,720, 251 | 3,725, 16.1, 27.0 | Better |
| | Cores | 18.5, 16.2, 19.3 | 12.0, 20.1, 20.1 | Slightly worse |
| burst, 4 s | p50 | 2.14, 2.02, 1.88 | 4.58, 1.81, 2.00 | Noise |
| | p99 | 12.0, 10.7, 11.5 | 14.5, 8.37, 8.54 | Better |
| | `burst_p99_ms` | 14.0, 16.7, 15.6 | 17.0, 9.54, 10.4 | Better |
| | `neighbour_p99_ms` | 8.76, 9.54, 7.47 | 12.6, 6.35, 6.45 | Better |
| | `burst_s` | 1.80, 1.90, 1.69 | 4.37, 1.72, 2.11 | Perhaps worse |
| | Cores | 4.7, 4.7, 4.6 | 5.3, 4.2, 4.8 | Noise |
| mixed-day, 10 s | p50 | 3.85, 3.29, 3.61 | 23.1, 3.17, 3.29 | Slightly better |
| | p99 | 30.9, 30.6, 35.8 | 281, 25.9, 21.0 | Better |
| | Undisturbed tellers' p99 | 10.0, 9.26, 9.25 | 57.2, 7.49, 8.52 | Better |
| | Ledgers' | 9.60, 8.56, 8.71 | 54.1, 6.97, 7.89 | Better |
| | Batches' | 37.5, 27.9, 26.5 | 119, 27.3, 22.7 | Noise |
| | `burst_s` | 3.75, 3.57, 3.67 | 10.8, 4.41, 4.49 | **Worse** |
| | `outage_s` | 0.245, 0.266, 0.242 | 0.666, 0.254, 0.245 | Noise |
| | Cores | 19.4, 18.5, 19.7 | 14.5, 19.6, 19.6 | Noise |
| | `background_done` | 1, 1, 1 | 0.994, 1, 1 | |
| national, 3 s | p50 | 2,474, 2,314, 2,626 | 3,739, 138, 56.7 | Better, but overloaded |
| | p99 | 3,924, 4,140, 4,125 | 6,263, 2,312, 3,459 | Better, but overloaded |
| | `best_per_s` | Not reported | 44,614, 83,652, 72,732 | |
| | Cores | 19.1, 18.3, 19.4 | 13.2, 20.0, 20.1 | Slightly worse |
| site, 7 s | p50 | 2.17, -, - | 7.43, 2.48, 2.57 | Perhaps worse |
| | p99 | 269, -, - | 527, 272, 231 | Noise |
| | `outage_s` | 0.438, -, - | 0.738, 0.455, 0.452 | Noise |
| | Cores | 16.5, -, - | 20.3, 18.5, 20.8 | Perhaps worse |

These ran only in new 2, so **they do not show that the new code is no worse.** `busy-links` is well above [0.5.0's 15 to 17 ms](timing-0.5.0.md).
Its p99 here rests on about seven instructions, and the links slow down as the count begins, which may explain that. It was not looked into.

| Workload | p50 | p99 | Cores | Also |
|---|---|---|---|---|
| busy-links, 6 s | 5.44 | 39.9 | 4.6 | `background_done` 0.491 |
| busy-disks, 6 s | 6.11 | 14.9 | 2.5 | 0.721 |
| brownout, 8 s | 4.62 | 13.3 | 4.1 | 1 |
| gateway, 4 s | 55.8 | 2,090 | 21.5 | `best_per_s` 23,239 |

## Runtimes

Each ran once, on the new commit, by [the manual's method](../../docs/performance.md#real-runtimes), with at most 20 s of warm-up. In each the bank's record matched the replies.
The old shares are from another day, with a longer warm-up allowed.

| Service | Pass | Side | Payments a second (range of three) | p50; p99 | One client's p50 | Payments of warm-up | Share | Old |
|---|---|---|---|---|---|---|---|---|
| Go | 2 | Linux | 7,236 (6,422 to 7,494) | 3.8; 12.6 | 0.69 | 17,395 | | |
| | | VM | 2,121 (2,033 to 2,149) | 14.7; 21.4 | 2.34 | 4,611 | 29% | 21% |
| Node | 2 | Linux | 574 (488 to 745) | 51; 125 | 1.54 | 6,659 | | |
| | | VM | 421 (411 to 427) | 66; 126 | 6.23 | 6,752 | 73% | 51% |
| Python | 3 | Linux | 643 (625 to 713) | 49; 62 | 1.73 | 1,238 | | |
| | | VM | 316 (309 to 319) | 98; 137 | 6.39 | 564 | 49% | 50% |
| Java | 1, disturbed | Linux | 1,222 (1,082 to 1,321) | 26; 40 | 1.82 | 23,326 | | |
| | | VM | 232 (217 to 252) | 132; 208 | 24.5 | 3,759 | 19% | 46% |

Java needs 40,000 payments to warm up, so its figure neither shows a loss nor rules one out.

## An earlier timing

Old is 848b1446, and new is 04a2b9bf. **Payers' tails are much shorter, but `dense` got worse: two of its three runs had a p99 of over a second.**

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
