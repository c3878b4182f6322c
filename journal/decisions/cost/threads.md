# Where an instruction's time goes, and polling

The aim was a p99 of 3 ms on 4 cores for steady.toml, and a reply twice as quick. **All three are missed.** This records the
bottleneck and the comparisons before [the team of loops](team-of-loops.md), which has the later ones. The workload is the short form described in [convoy.md](../replication/convoy.md).

## The trace
Medians without polling, on a machine with a load of about 27, where the bank decided after 3.7 to 4.1 ms:

| Step | ms |
|---|---|
| Any hand-off between threads | 0.06 |
| From giving the guest a request until its epoch is read | 0.38 |
| Packing and queueing the checkpoint | 0.05 |
| The commit | 1.6 |
| ... of which, from `Store::append` until it is durable | 1.0 |
| ... of which, its own write and sync | 0.18 and 0.29 |
| The call to the bank, with the bank's own sync | 1.4 |

The first guess, that hand-offs are the median, was wrong: twelve cost 0.7 ms. Two syncs in series on one shared disk cost most of
the rest, and half of a log's time is spent behind its previous frame.

CPU is spread thinly: the core thread 38%, runners 25%, the API's thread 14%, images 13%, the log 8%. Waking threads and switching
between them are about a quarter of all, and the largest single cost. LZ4 is under 3% and hashing about 1%, so doing each only once was not
pursued. With a fifth of dense.toml's VMs, hashing was about 2%, and copying and applying led.

## Options
On a quiet 32-core machine, in turn, three runs each, with the 2 ms convoy:

| | p50, ms | p99, ms | Reply's p50, ms | Cores |
|---|---|---|---|---|
| Polling | 3.4, 2.9, 3.0 | 10, 7.3, 7.6 | 6.4, 5.4, 5.7 | 9.1, 8.6, 9.0 |
| Polling only in the bank and the generator | 3.5, 3.4, 3.5 | 11, 9.2, 17 | 6.7, 6.5, 6.7 | 6.9, 6.7, 6.8 |
| No polling (b6d8878) | 3.5, 3.3, 3.4 | 9.3, 20, 10 | 6.7, 6.4, 6.5 | 6.9, 6.6, 6.8 |
| ... with HTTP and the outlet on the core thread | 3.4, 3.5, 3.6 | 38, 9.6, 17 | 6.4, 6.7, 6.8 | 6.4, 6.4, 6.4 |
| ... with that, and no convoy | 3.2, 3.5, 3.8 | 30, 10, 14 | 5.4, 5.8, 6.3 | 6.4, 6.6, 6.8 |
| No polling, and no LZ4 in keeld | 3.8, 3.7, 4.5 | 17, 12, 16 | 7.2, 7.0, 8.4 | 6.9, 6.9, 7.2 |

Four fewer hand-offs saved 0.4 cores and no time: they put more on the one thread that the spike already fills. Without LZ4,
nearly twice the bytes were sent, and no CPU was saved.

With the new convoy, on a machine too disturbed to rank latencies, polling gave a p99 of 264, 15 and 8.8 ms on 8.0 to 8.5 cores.
Polling for 0.24 ms instead of 0.6 gave 93, 19 and 19 ms on 6.6 to 7.5, and none gave 15, 98 and 11 ms on 6.7 to 7.4.

## Choice
Polling stays. The p99 is what matters most, and polling had the better one in the quiet comparison, as well as a median 0.3 ms
lower. It costs 2.2 cores, and no target for CPU can be met while it stays.
