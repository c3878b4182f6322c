# Which checkpoints wait, and for how long

The convoy of [cpu-per-checkpoint.md](../cost/cpu-per-checkpoint.md) held every checkpoint with no swap for up to 2 ms. That included
each reply, so clients paid for the bank's latency. And it saved little: every sender's timer ran by itself, so a receiver still
got a message and started a sync every millisecond or so.

All figures are of a short form of steady.toml: the same 59 VMs and rates, but an eighth to a quarter of their sizes, a tenth filled,
a bank that adds no delay, and 7 s with a spike of 0.6 s. Disk, sync and TLS are real. The full workload was not run.

## Options
On a quiet 32-core machine, in turn, three runs each, without polling:

| | p50, ms | p99, ms | Reply's p50, ms | Cores |
|---|---|---|---|---|
| The 2 ms convoy (last in 1cd3752) | 3.5, 3.3, 3.4 | 9.3, 20, 10 | 6.7, 6.4, 6.5 | 6.9, 6.6, 6.8 |
| No convoy | 3.5, 3.6, 3.9 | 14, 10, 28 | 5.9, 6.1, 6.5 | 7.2, 7.2, 7.3 |
| The convoy, but replies go at once | 3.4, 3.8, 3.4 | 12, 24, 7.7 | 5.8, 6.5, 5.8 | 6.9, 7.3, 6.8 |

So waiting is worth about 0.5 cores, and replies need not be what waits. The fourth design sends replies at once, and holds
everything else ten times as long, until the next tick. A VM's swap and reply then reach the spare backup in one message. An
output that is not committed in time goes to the spare too, so a stalled backup costs 3 ms and not a tick. Its prototype, for 4 s
on a machine with a load of about 28, without polling:

| | p50, ms | p99, ms | Reply's p50, ms | Cores |
|---|---|---|---|---|
| The 2 ms convoy | 4.1, 17, 3.7 | 17, 57, 38 | 7.8, 31, 7.0 | 6.8, 5.5, 7.6 |
| Replies at once, the rest at the tick | 3.1, 3.2 | 14, 13 | 5.2, 5.5 | 7.2, 7.0 |

## Choice
The fourth (4f762e3), because no output waits in it by design, and its latencies were the lower. The
first comparison with 62c6144 ran on a machine whose processors waited 5 to 108 s a turn for real ones, and shows nothing either way:

| With polling | p50, ms | p99, ms | Reply's p50 | Reply's p99 | Cores |
|---|---|---|---|---|---|
| 62c6144 | 3.2, 15, 6.6 | 10, 234, 31 | 5.9, 25, 11 | 17, 288, 53 | 8.2, 7.2, 8.0 |
| 4f762e3 | 6.5, 5.2, 3.8 | 264, 15, 8.8 | 10, 8.7, 6.4 | 324, 23, 14 | 8.0, 8.0, 8.5 |

The guess that it would cut the number of syncs was wrong: each log made about 860 a second before and after, since urgent
replies took the place of what was held. A quarter to a third of the prototype's outputs were slow enough to go to the spare anyway.

## Its gain, measured in pairs
Runs in turn differ by more than the convoy does. So one run switched it on and off every 200 ms, and sorted waits and CPU by that
([the method](../cost/team-of-loops.md#measuring-on-a-noisy-machine)). Each row is one such run, without polling.

| Load | | Without | With |
|---|---|---|---|
| 2,000 a second, 20,000 instructions | The daemons' cores | 4.17 | 3.77 |
| | p50; p99 from the API to the bank, ms | 2.41; 4.13 | 2.43; 4.22 |
| 10,000 a second, 58,000 instructions | The daemons' cores | 9.34 | 9.18 |
| | p50; p99, ms | 4.9; 66 | 5.0; 52 |

It saves a tenth of the daemons' CPU at the usual rate, and neither shortens nor lengthens the wait by a measurable amount. So it stays, and with
it the lead of up to a tick that its test allows: that lead is what fills a message. With the earlier bound of 4 ms it was not measured this way.
