# Timing the data path

**Problem.** The changes to the wait, the store and the cost of an instruction had not been timed together against release 0.4.0.

## Heavy load: 71ea108 (old) against 3d3a2afa (new)

**Method.** The two commits ran in turn, old first, three times each. They ran on a machine that ran nothing else, whose host has other tenants. It has 32 virtual AMD EPYC cores and 128 GiB.
94 GiB of its memory was written and freed once beforehand. Each commit ran its own `keel bench FILE --json`. The workloads ran in the order below. Only their times were changed.

| Workload | `duration_s` | Other change | Data |
|---|---|---|---|
| busy-links | 15, not 30 | | Disk |
| busy-disks | 12, not 20 | | Disk |
| brownout | 14, not 70 | The fault starts at 2 s and lasts 10 s | Disk |
| dense | 8, not 40 | | RAM |
| burst | 10, not 40 | One burst, at 4 s | RAM, which is kinder than the goal's disk |
| steady | 14, not 40 | The spike starts at 7 s. It is a larger share of the run, which raises cores | RAM, likewise |
| peak | 5, not 15 | | RAM |

**Only round 1 was quiet for both.** The host became busy during round 2. These are the seconds that the cores waited for the host, summed over a pass of all seven workloads.

| | Waited, s | Length of the pass, s |
|---|---|---|
| old | 1.6 / 28 / **596** | 219 / 223 / 256 |
| new | 2.9 / **748** / **240** | 215 / 265 / 239 |

**Every run**, as round 1 / 2 / 3. Times are in ms, of all instructions. Old's p50 is from the new `keel check` on its history. Work is `background_done`. Lag is the p99 of the generator's own lateness.

| Workload | | p50 | p99 | Work | Cores | Lag |
|---|---|---|---|---|---|---|
| busy-links | old | 83.7 / 84.1 / 90.4 | 253 / 283 / 283 | .458 / .450 / .410 | 3.62 / 3.62 / 4.73 | .50 / .53 / 3.2 |
| | new | 7.54 / 9.83 / 11.9 | 15.8 / 19.8 / 69.3 | .454 / .431 / .342 | 5.12 / 5.47 / 5.20 | .33 / .55 / 1.4 |
| busy-disks | old | 65.3 / 65.8 / 67.3 | 123 / 123 / 120 | .567 / .568 / .545 | 2.00 / 2.05 / 2.50 | .43 / .40 / 1.0 |
| | new | 7.44 / 14.9 / 10.1 | 15.4 / 56.8 / 28.5 | .528 / .382 / .502 | 2.18 / 2.69 / 2.67 | .19 / 3.0 / 1.0 |
| brownout | old | 13.1 / 12.0 / 17.3 | 52.3 / 64.0 / 63.7 | .951 / .947 / .761 | 3.24 / 3.22 / 4.01 | .57 / .50 / 3.4 |
| | new | 5.84 / 8.03 / 7.86 | 11.98 / 31.4 / 59.4 | .972 / .786 / .925 | 3.74 / 4.57 / 4.74 | .26 / 1.7 / 2.6 |
| dense | old | 55.1 / 56.3 / 88.5 | 164 / 172 / 337 | .346 / .315 / 0 | 16.2 / 15.9 / 10.8 | 1.7 / 1.8 / 4.8 |
| | new | 7.13 / 15.5 / 8.71 | 70.7 / 55.0 / 58.8 | .774 / 0 / .400 | 20.7 / 10.6 / 15.5 | 1.5 / 5.7 / 2.7 |
| burst | old | 1.60 / 1.45 / 2.82 | 13.4 / 13.2 / 14.6 | 1 | 3.35 / 3.11 / 4.20 | .56 / .70 / 1.7 |
| | new | 1.32 / 2.09 / 1.68 | 9.11 / 11.8 / 10.8 | 1 | 2.83 / 3.62 / 3.32 | .45 / 1.1 / .56 |
| steady | old | 1.89 / 1.86 / 9.55 | 5.27 / 5.06 / 49.3 | 1 | 9.41 / 9.21 / 9.58 | .73 / .70 / 6.1 |
| | new | 2.00 / 10.8 / 2.05 | 5.38 / 80.9 / 7.63 | 1 | 7.79 / 8.80 / 7.79 | .50 / 7.7 / .61 |
| peak | old | 36.0 / 497 / 167 | 2,927 / 4,652 / 4,879 | 1 | 19.3 / 16.7 / 17.9 | 12 / 18 / 19 |
| | new | 9.19 / 73.9 / 10.0 | 19.5 / 3,005 / 26.0 | 1 | 19.4 / 15.2 / 18.9 | 1.6 / 32 / 2.2 |

| burst | The VM's p99 | Its neighbours' p99 | `burst_s` |
|---|---|---|---|
| old | 20.1 / 21.3 / 19.5 | 9.15 / 10.5 / 8.00 | 1.54 / 1.50 / 2.28 |
| new | 13.6 / 15.8 / 16.3 | 7.42 / 10.8 / 9.75 | 1.55 / 2.51 / 1.96 |

CPU for a block is all the cores' time, divided by the blocks written. Old does not report it. Its figure is estimated as cores / (work x scheduled blocks a second). For new, that estimate matches the report.

| Workload | µs a block, old (estimated) | µs a block, new | Blocks a second, new | `outage_s`, old | `outage_s`, new |
|---|---|---|---|---|---|
| busy-links | 132 / 134 / 192 | 188 / 211 / 253 | 27,240 / 25,870 / 20,540 | .193 / .248 / .343 | .104 / .077 / .146 |
| busy-disks | 117 / 120 / 153 | 137 / 235 / 178 | 15,850 / 11,470 / 15,060 | .030 / .031 / .041 | .032 / .062 / .023 |
| brownout | 213 / 213 / 329 | 241 / 363 / 320 | 15,550 / 12,570 / 14,800 | .145 / .113 / .140 | .120 / .060 / .086 |
| dense | 156 / 168 / none | 89 / none / 129 | 232,400 / 0 / 120,000 | 0 | 0 |

In all 42 runs there was no copy, failover or finding. Duplicated, lost, violations, resent, undecided, unanswered and unsettled were 0. Every run exited with 1, for a missed `[hold]` limit.

### What it shows
- No workload met all of its goals in any round. In the quiet round, brownout met its 12 ms, barely, and burst's neighbours met their 8 ms.
- In the quiet round p99 fell on every workload but steady. Steady used 17% fewer cores.
- Busy-disks did less work in every round: 7% less in the quiet one. Busy-links used 41% more cores in that round, for the same work.
- Peak held in two rounds of three. It still collapsed when the host was busiest.
- Dense counted no work once on each commit, each time in its most disturbed pass. That is not traced. A guess is that the guests never finished the warm-up's work. That would also lower work, and raise CPU for a block, in the other short runs.
- One quiet round gives no range. The host's waits are known only for a whole pass, so they do not prove the cause of any one bad run.

## Churn, disk, moves and backups: 71ea108 (old) against ba0bdc3a (new)

**Method.** As above, on a fresh machine of the same kind, with 73 GiB written and freed beforehand. Every warm-up was cut to 2 s.

| Workload | `duration_s` | Other changes | Data |
|---|---|---|---|
| churn | 18, not 300 | VMs have a quarter of the memory and disk. This does not test minutes of cleaning | Disk |
| disk | 16, not 60 | VMs have a quarter of the memory and disk. The slow disk starts at 11 s and lasts 4 s | Disk |
| moves | 21, not 50 | The faults are at 2, 4, 10, 15 and 16 s. The drain and the crash last 4 s | RAM |
| steady, new only | 12, not 40 | The spike starts at 5 s | RAM |

**Round 2 was disturbed for both.** The cores waited 0.7 / **391** / 8.6 s for the host in old's passes, which took 109 / 123 / 112 s. They waited 26 / **350** / 6.1 s in new's, which took 183 / 205 / 189 s.

**Every run**, as round 1 / 2 / 3.

| Workload | | p50 | p99 | p99 of undisturbed VMs | Work | Cores | Lag | Copies | Bytes written for each sent |
|---|---|---|---|---|---|---|---|---|---|
| churn | old | 4.59 / 5.50 / 6.55 | 8.75 / 10.2 / 13.6 | The same | 1 | 4.24 / 4.84 / 5.38 | 1.5 / 1.7 / 2.0 | 0 | 4.13 / 4.14 / 4.09 |
| | new | 4.34 / 7.48 / 4.57 | 8.04 / 37.7 / 8.02 | The same | 1 / .994 / 1 | 4.25 / 5.23 / 4.50 | 1.1 / 1.8 / .94 | 0 | 4.19 / 4.06 / 4.31 |
| disk | old | 6.70 / 8.06 / 43.0 | 1,021 / 1,092 / 1,497 | 74.9 / 113 / 666 | .869 / .840 / .809 | 5.12 / 5.23 / 5.65 | .70 / .78 / 1.2 | 6 / 6 / 8 | 1.86 / 1.86 / 1.79 |
| | new | 5.52 / 7.55 / 5.76 | 914 / 699 / 927 | 23.6 / 41.0 / 15.5 | .827 / .933 / .956 | 4.24 / 5.16 / 5.09 | .44 / .75 / .47 | 3 / 6 / 7 | 1.86 / 1.78 / 1.80 |
| moves | old | 1.96 / 9.42 / 1.94 | 7.16 / 91.7 / 7.25 | 5.85 / 50.1 / 6.14 | 1 / .507 / 1 | 6.23 / 7.77 / 6.63 | .74 / 8.2 / .79 | 123 / 123 / 122 | |
| | new | 1.81 / 2.51 / 1.89 | 6.25 / 13.1 / 6.54 | 5.76 / 10.8 / 5.53 | 1 | 5.65 / 7.25 / 6.57 | .55 / 1.3 / .65 | 123 / 124 / 122 | |

| moves | A move's worst gap, ms | The drain's worst gap, ms | The drain, s | `outage_s` | `reprotect_s` | Failovers |
|---|---|---|---|---|---|---|
| old | 12.9 / 26.1 / 12.7 | 28.5 / 209 / 30.5 | .140 / .464 / .138 | .223 / .478 / .207 | 1.65 / 4.49 / 5.42 | 25 / 21 / 24 |
| new | 15.1 / 19.1 / 17.2 | 41.5 / 47.8 / 30.7 | .155 / .170 / .174 | .209 / .235 / .215 | 1.57 / 5.26 / 5.18 | 22 / 21 / 24 |

Steady ran with and without `--backups` in each of new's passes. The run with backups came first only in round 2. The backups went to a folder in RAM.

| steady | p50 | p99 | Cores | Lag | Backups were behind by at most, s |
|---|---|---|---|---|---|
| Without | 2.45 / 8.48 / 2.45 | 6.50 / 23.5 / 6.17 | 8.75 / 8.40 / 8.49 | .75 / 3.0 / .74 | |
| With `--backups` | 2.31 / 10.8 / 2.05 | 5.66 / 60.8 / 5.12 | 9.01 / 10.7 / 8.39 | .58 / 6.3 / .53 | 5.2 / 5.0 / 5.2 |

Steady did all its work, with no copy. Only moves had failovers, and none was needless. In all 24 runs there was no finding, and the seven correctness counts were 0. Every run exited with 1, for a missed `[hold]` limit.

### What it shows
- Churn's wait is no worse in the two quiet rounds. It was worse in the disturbed one.
- Disk's p99 is lower in every round, but still 0.7 to 0.9 s against a goal of 15 ms. The fault covers a quarter of this run, and a sixth of the whole file. Work fell in round 1 and rose in the others.
- **A move's gap is 2 to 5 ms longer** in both quiet rounds. The drain took longer in both, and its gap was longer in one. Each run has few moves. The cause is not traced.
- With backups, p99 was 13% lower, 159% higher and 17% lower. So the goal of under 10% more held in the two quiet rounds, and not in the disturbed one. Backups should not shorten a wait, so these runs cannot resolve 10%.

## Not measured
- Any workload at its full length, or churn and disk at their full size.
- Burst, steady and moves on a real disk. Backups to S3.
- The seven heavy workloads on ba0bdc3a, which is 15 commits after 3d3a2afa.
