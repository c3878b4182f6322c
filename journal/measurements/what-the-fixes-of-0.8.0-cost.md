# What the fixes of 0.8.0 cost

Old is 4b63fb61, and new is 1bdc7eae, which has the fixes for losses and wrong answers and no work on speed.
**`peak`'s tail became several times longer. The others are within the noise, or nearly.**

**Method.** An otherwise idle 32-core AMD EPYC VM with 128 GiB, on a host with other tenants. Three passes of each commit in turn, old first, each with its own `keel bench FILE --json --seed 8101`.
The files ran at their own length, with data in RAM. The cores waited for the host for 35, 25 and 171 s in the old passes, and for 25, 62 and 359 s in the new ones, so both third passes were disturbed.
In all 30 runs `lost`, `duplicated`, `violations`, `undecided` and `needless_failovers` were 0.

| Workload | Figure | Old | New |
|---|---|---|---|
| gateway | p50, ms | 81, 36, 41 | 94, 180, 922 |
| | p99, ms | 9,862, 7,225, 2,601 | 5,748, 7,427, 6,900 |
| | The best second | 24,401, 23,883, 24,812 | 24,337, 22,641, 22,872 |
| | Cores | 21.3, 22.0, 22.3 | 22.7, 21.8, 20.5 |
| peak | p50, ms | 8.9, 8.3, 7.6 | 10.3, 12.8, 10.3 |
| | p99, ms | 32, 23, 18 | **120, 475, 78** |
| | Cores | 19.9, 20.2, 20.5 | 20.0, 19.2, 19.3 |
| dense | p99, ms | 28, 15, 15 | 19, 14, 15 |
| | Blocks written | 85, 96, 98% | 94, 93, 87% |
| steady | p50, ms | 2.11, 2.23, 2.47 | 2.17, 2.23, 2.26 |
| | p99, ms | 4.5, 5.0, 9.6 | 5.3, 4.8, 5.0 |
| site | p99, ms | 163, 169, 222 | 200, 180, 257 |
| | Outage, s | 0.48, 0.51, 0.54 | 0.47, 0.49, 0.64 |

In `gateway` the old outlets spoke HTTP/2 and the new ones HTTP/1.1, since that is each one's default. Both were overloaded.
No thread was over 85% busy in any run, so it is the machine that saturates.
