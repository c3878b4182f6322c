# Timing the short queues

**Problem.** [Short queues](../decisions/replication/short-queues.md), [turns at the log](../decisions/storage/turns-at-the-log.md) and the cheaper instruction were built on a machine whose load was 40 to 190. None had been timed on an idle one.

**Method.** Release 0.4.0 (old) and d44114b (new) ran in turn, three times each, on a virtual machine with 32 cores that ran nothing else. Each ran its own `keel bench`.
The runs were shortened: `busy-links` to 15 s, `busy-disks` to 12, `brownout` to 14 with 10 s of fault, `dense` to 8, `steady` to 14 with its spike, `site` to 12 and `peak` to 5.
The last four kept their data in RAM, and `site` named each site as a rack. Times are in ms. Lag is the p99 of the generator's own lateness.

| Workload | | p50 | p99 | Work | Cores | outage_s | Lag | setup_s |
|---|---|---|---|---|---|---|---|---|
| busy-links | old | 84.1 / 86.7 / 86.0 | 281.6 / 269.6 / 254.6 | .441 / .449 / .449 | 4.05 / 3.79 / 3.71 | .330 / .215 / .284 | .63 / .56 / .48 | 2.7 / 2.7 / 2.7 |
| | new | 6.74 / 6.97 / 7.24 | 32.6 / 16.4 / 98.2 | .360 / .401 / .387 | 5.06 / 5.09 / 5.12 | .322 / .086 / .271 | .78 / .75 / .74 | 2.8 / 2.6 / 2.6 |
| busy-disks | old | 65.5 / 65.1 / 66.2 | 128.5 / 131.2 / 122.4 | .570 / .565 / .570 | 2.02 / 2.13 / 2.13 | .024 / .035 / .020 | .42 / .60 / .41 | 1.1 / 1.0 / 0.9 |
| | new | 15.6 / 15.9 / 16.1 | 45.2 / 48.1 / 48.5 | .562 / .569 / .559 | 2.40 / 2.34 / 2.50 | .045 / .050 / .055 | .59 / .57 / .53 | 0.9 / 0.9 / 1.0 |
| brownout | old | 16.1 / 19.0 / 19.2 | 58.9 / 60.0 / 67.2 | .961 / .970 / .950 | 3.40 / 3.62 / 3.84 | .096 / .103 / .071 | .54 / .56 / .81 | 2.9 / 3.2 / 3.2 |
| | new | 7.74 / 8.08 / 7.79 | 16.8 / 16.3 / 17.0 | .914 / .915 / .924 | 4.29 / 4.22 / 4.08 | .085 / .079 / .196 | .54 / .54 / .51 | 3.3 / 3.1 / 3.3 |
| dense | old | 128.8 / 75.7 / 59.7 | 261.8 / 300.3 / 170.5 | 0 / .104 / .191 | 7.91 / 12.85 / 15.72 | 0 | 2.2 / 2.1 / 1.9 | 12.4 / 6.5 / 7.1 |
| | new | 114.9 / 35.8 / 24.7 | 1108 / 938 / 705 | .105 / .424 / .616 | 9.78 / 16.28 / 18.38 | 0 | 2.1 / 2.0 / 1.7 | 6.4 / 7.0 / 6.2 |
| steady | old | 2.49 / 1.91 / 2.09 | 10.83 / 5.44 / 5.50 | 1 | 10.13 / 9.61 / 9.87 | 0 | 1.13 / .71 / .74 | 12.0 / 8.4 / 9.0 |
| | new | 2.16 / 2.33 / 2.10 | 4.97 / 5.48 / 4.78 | 1 | 8.64 / 8.76 / 8.21 | 0 | .63 / .71 / .65 | 8.3 / 10.0 / 8.1 |
| site | old | | 340.6 / 295.8 / 373.1 | 1 | 17.72 / 16.02 / 17.15 | 1.092 / .925 / .966 | 58 / 50 / 46 | 9.6 / 9.3 / 9.3 |
| | new | 2.29 / 2.53 / 2.76 | 333.1 / 381.3 / 390.4 | 1 | 16.37 / 18.05 / 18.16 | .883 / .732 / 1.368 | 12 / 33 / 26 | 10.2 / 11.2 / 11.4 |
| peak | old | 50.4 / 34.8 / 63.4 | 3498 / 1941 / 3680 | 1 | 18.81 / 19.42 / 18.70 | 0 | 13 / 12 / 14 | 4.9 / 4.7 / 5.3 |
| | new | 16.8 / 18.1 / 41.3 | 2093 / 2041 / 2941 | 1 | 20.02 / 19.98 / 18.11 | 0 | 14 / 16 / 25 | 4.7 / 4.9 / 5.5 |

No run lost or repeated an instruction, or had a needless failover.

## What it shows
- On the busy machine `busy-links` had once given a p99 of 15 ms with the same work done. Here it lost 11 to 18% of its work, and its tail varies sixfold.
- `dense` does much more work with a lower median, but its p99 is three to four times worse. That was [traced later](../decisions/guests/an-empty-epoch.md). Its work rose from round to round in both releases, for a reason that is not known, so compare within a round.
- `peak` still collapses, and its generator alone is later than the target allows.
- The changes were timed only together.
