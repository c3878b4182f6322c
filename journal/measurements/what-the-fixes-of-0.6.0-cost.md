# What the fixes of 0.6.0 cost

Old is 48b68477, and new is 616ae23e. Nothing was tuned.

**Method.** As in [the timing of 0.5.0](timing-0.5.0.md), with the same shortened workloads: an otherwise idle 32-core VM on a host with other tenants, and three passes of each commit in turn, old first.
Each commit used its own benchmark program. The cores waited for the host for 15, 8 and 15 s in the old passes, and for 3, 59 and 10 s in the new ones.

No run lost, repeated or left unanswered anything, and none had a needless failover. Each missed one of its targets. Figures are in the order of the passes.

| Workload | Figure | Old | New |
|---|---|---|---|
| steady | p50, ms | 2.5, 2.1, 2.1 | 2.0, 2.1, 2.1 |
| steady | p99, ms | 7.5, 5.1, 5.3 | 5.1, 5.5, 5.2 |
| steady | Cores | 9.0, 7.8, 7.6 | 7.6, 7.6, 7.9 |
| busy-links | p99, ms | 34, 30, 29 | 34, 30, 30 |
| busy-links | Bulk work done, % | 38, 39, 41 | 39, 39, 40 |
| dense | p99, ms | 58, 87, 37 | 289, 25, 16 |
| dense | Bulk work done, % | 9, 58, 61 | 34, 68, 65 |
| site | p99, ms | 237, 91, 215 | 227, 191, 241 |
| site | Outage, s | 0.50, 0.46, 0.48 | 0.47, 0.48, 0.46 |
| site | Cores | 13.6, 13.5, 13.8 | 16.8, 17.3, 17.1 |

The one clear cost is a quarter more CPU in `site`. Its cause has not been looked for. `dense` varies too much to judge. Unlike the earlier timing, this one did not touch the machine's memory first,
which may be why the first pass of each commit did so little there.
