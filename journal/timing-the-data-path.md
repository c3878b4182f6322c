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
