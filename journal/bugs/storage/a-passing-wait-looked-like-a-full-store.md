# A passing wait looked like a full store

dense.toml [had a p99 of over a second](../../measurements/timing-0.7.0.md) in two runs of three, with idle processors. No data was at risk.

## The cause
The sweeper took the store for full if the log was waiting while a segment was free and no sweep was behind. But it looked before the log had tried again.
So the log's wait for growth counted once the new segment came, and its wait for a sweep counted once the next one began.

A full store cleans every segment that gains anything, in one lane. Such sweeps took 5.9 s, against the usual 0.3. The log then got 2 GiB ahead and stopped, for up to 3 s, which set off the next such sweep.

0.6.0 has the same rule, but its growth is quick, so its log seldom waits. [Growth through a mapping](../../decisions/storage/growth-and-several-files.md) took 12 ms for a segment
even in memory that had been used, and 30 in fresh memory. The log then waited for a quarter to three quarters of the time.

## The fix
| Change | Growths that one checkpoint waits for, in `NeitherTheLogNorASweepStopsTheOtherWhileGrowthIsSlow` |
|---|---|
| Before | 135 |
| The log and a sweep take turns at new segments. Four lanes could take all four of a growth | 172 |
| The log notes why it was refused, at that moment | 6 |
| Both | 2 |

Growth through a mapping was also taken out.

## What was measured
On a 32-core AMD EPYC VM that ran nothing else, in RAM, for 5 s after 2 s of warm-up. The variants were switches in one build, and ran in turn with 848b1446.
Each cell is a run's p99 in ms, and its share of the blocks done. A star marks runs in which the cores waited 9 s or more for the hypervisor.

| dense.toml | Nearly empty, fresh memory | Nearly empty | Filled |
|---|---|---|---|
| 848b1446 | 60, 0.00 | 16.7, 0.42\*; 41.5, 0.74 | 16.4, 0.58; 14.4, 0.71 |
| Before | 78, 0.32 | 20.3, 0.47\* | |
| Both fixes, with the mapping | 41, 0.06 | 20.8, 0.43\*; 18.2, 0.73; 20.1, 0.79; 24.0, 0.80 | 43.4, 0.78; 33.3, 0.81 |
| ... without turns | 61, 0.04 | | |
| ... with more room | | 21.3, 0.59\*; 20.0, 0.78 | |
| ... with more room, and eight growths at once | | 19.2, 0.66\* (and four frames) | 14.8, 0.82 |
| ... with bulk not stopped by an overdue answer | | 20.0, 0.62\*; 24.2, 0.80 | |
| ... with applies not in slices | | | 73.2, 0.72\* |
| **Both fixes, without the mapping** | | **15.8, 0.74\*; 14.2, 0.96** | |

Both runs "before" had a sweep of 5.9 s, and stopped their logs for 1.3 and 3.0 s. That came at the end of the run, so their p99 does not show it. One also handed over 20 VMs.
In the runs with the fixes that were traced, no sweep took over 0.5 s, and the log never waited over 50 ms at once.

**The last row is what was kept. It has only those two runs**, and was timed neither filled nor in fresh memory. It still misses the goal of all blocks.
Its busiest threads were the core at 0.62, the store's loop at 0.56 and a connection at 0.53, with 24 cores in use.

## Wrong guesses
- More room for a fast log, the payers' pacing and the slices of applies were suspected. None of them makes a clear difference above.
- The turns were written first, as the whole cure. The test then failed with them as it did without, which led to the cause.
- A limit on what one sweep may move changed nothing, since a store that seems full is exempt. It was left out.
