# Timing 0.8.0

Old is 4b63fb61, and new is 3d37a0cf. **An instruction is about a tenth cheaper, and the tails of `peak` and of bursting writers are mostly shorter. No goal holds in all three runs.**

**Method.** An otherwise idle 32-core AMD EPYC VM with 128 GiB, on a host with other tenants. Three passes of each commit in turn, old first, by `full_runs.py --seed 8202 --threads`, each with its own `keel` and its own copy of each file but the last.
The files ran at their own length, with data in RAM. Both made `gateway`'s calls over HTTP/2. The cores waited for the host for 46, 36 and 104 s in the old passes, and for 68, 24 and 155 s in the new ones.
In all 30 runs nothing was lost, repeated or left undecided, and there was no needless failover.

## Every run

| Workload | Figure | Old | New | Goal |
|---|---|---|---|---|
| gateway | p50, ms | 77, 47, 108 | 37, 74, 72 | |
| | p99, ms | 9,129, 3,795, 9,617 | 1,158, 2,634, 8,134 | 20 |
| | The best second | 23,318, 23,722, 22,208 | 25,342, 24,990, 22,556 | |
| | µs for an answer, with the bench's own | 1,144, 1,118, 1,203 | 1,038, 1,040, 1,075 | 500 |
| peak | p50, ms | 9.5, 8.2, 8.2 | 8.0, 7.1, 10.4 | |
| | p99, ms | 175, 20, 20 | 18, 15.4, 31 | 15 |
| | Cores | 19.9, 20.2, 20.2 | 18.0, 18.5, 17.2 | |
| | Checkpoints a second | 15,720, 16,430, 16,652 | 11,335, 11,434, 9,874 | |
| national | p50, ms | 1,596, 1,822, 1,668 | 51, 67, 37 | |
| | p99, ms | 10,987, 10,274, 11,018 | 7,902, 10,913, 9,028 | 100 |
| | The best second | 79,480, 79,483, 78,167 | 89,101, 86,019, 87,936 | 100,000 |
| dense | p99, ms | 36, 15.1, 16.8 | 15.7, 14.8, 15.1 | 15 |
| | Blocks written | 77, 93, 81% | 96, 96, 97% | 99% |
| bursting-writers | p99, ms | 227, 382, 550 | 208, 54, 39 | 50 |
| | Outage, s | 0.30, 0.43, 0.30 | 0.22, 0.21, 0.24 | |

[The fixes alone](what-the-fixes-of-0.8.0-cost.md) had made `peak`'s p99 78 to 475 ms. Nobody found out why, and it is gone from these runs.

## Where the time goes

µs of each kind of thread for one answer, old → new, as medians of the three runs. Threads with under 1.5% are only in the total.

| Thread | gateway | peak | national |
|---|---|---|---|
| The core | 213 → 206 | 84 → 79 | 55 → 49 |
| Runners and their guests | 209 → 181 | 76 → 61 | 53 → 37 |
| Clients' connections | 110 → 96 | 66 → 66 | 49 → 46 |
| The store's index | 111 → 83 | 45 → 34 | 25 → 17 |
| The store's log | 45 → 39 | 31 → 26 | 14 → 13 |
| Small messages between hosts | 98 → 93 | 41 → 31 | 16 → 10 |
| Large ones | 84 → 87 | 20 → 25 | 24 → 23 |
| Outlets | 42 → 43 | 25 → 23 | 14 → 13 |
| The bank's connections | 45 → 42 | 29 → 25 | 18 → 16 |
| The bench's clients | 106 → 103 | 77 → 80 | 63 → 59 |
| **All** | **1,144 → 1,040** | **523 → 481** | **352 → 301** |
| All that 32 cores have, at the file's rate | 1,280 | 640 | 320 |

In the new `dense`, large messages take 24% of the time, sweeps 20%, the log 15%, runners 13%, the core 7%, the index 6% and reading pages 6%.
These runs do not say which machines or VMs were last, or what they waited for. The fleet has not been run with this code, so [its table](where-the-time-goes.md) is of 0.7.0.

## What stands in the way

| Goal | In the way |
|---|---|
| gateway | Its floor is 152 µs. The profile is flat: no function has 1.5% of the core. A checkpoint carries about 21 KB, mostly the guest's own changes, which are compared, packed, encrypted and indexed for three replicas. At 81% of the machine, a small disturbance starts a backlog |
| peak | The median is 7 to 8 ms, and gathering alone adds up to 8. Shorter waits make more checkpoints |
| national | It needs 94% of the machine. The median is now short and the tail is not, which suggests that the busiest VMs fall behind by themselves. That was not traced |
| dense | It is bound by moving bytes, and about 0.75 bytes are swept for each one logged |
| bursting-writers | The crash costs a lease of 155 ms, and with the moments when links and disks slow it reaches about 1% of the instructions. The run of 208 ms was not traced |

The plan was to let all of a host's VMs share each step of a turn. [What was built of that](../decisions/cost/sharing-a-turn.md) gained only about 2%.
Each change's own gain, where one could be shown on a busy machine, is there and in the entries on [requests and calls](../decisions/cost/a-request-and-its-call.md), [wake-ups](../decisions/cost/one-epoch-for-each-wake-up.md),
[bytes](../decisions/cost/the-bytes-of-a-checkpoint.md) and [bursting writers](../decisions/replication/writers-that-pay-in-bursts.md).
Writing four frames at once to a quick disk has no gain of its own on record. It stays because `dense` wrote 96 to 97% with it, and 87 to 94% before any of these changes.
