# Cleaning stops the log for a whole sweep

Found by a tester (a model), with `cleaning-a-full-store-stops-the-writers-payments`.

**How it showed.** Three VMs each wrote 5,000 random blocks a second to volumes of 3,000 MiB that took 250 MiB/s, and were 70% live. With no fault, they paid nothing for up to 6.7 s at a time. The stop grows with the volume.

**Cause.** Once the log has caught up, a sweep plans to fill all the room that is left, `has_room` deducts that plan, and nothing is freed until the sweep ends. The log then takes all that was gained at full speed, and stands again.

**Fix.** A sweep leaves the log its room, and the log spreads that room over the sweep's time: see [the decision](../../decisions/storage/pacing-the-log.md).

**Tests.** `SweepsInAFullStore.SlowTheLogAndNeverStopIt` and `PacedLog.NoCheckpointWaitsWhileASweepMovesATwentiethOfTheVolume`, in full_store_test.cc, fail without it. The second is the known issue's test with its expectation turned round, and with a clock that sweeps advance.
pace_test.cc has the pace's own rules.

**Cost.** A store that has reached its volume keeps up to a 16th of it empty for the log, and so cleans somewhat more. Guests that write more than sweeps free are slowed all the time, where they ran and stood by turns.

**Three earlier tries that failed.** I paced the log, and did not bound the sweep. The measure is on the fake disk: the most segments that sweeps wrote while one checkpoint waited, in a volume of 300, with guests that write as fast as they may. In brackets are the number of waits over 12 segments, and the MiB swept in all.

1. A sweep leaves half of the largest replica's free room to the log, which may take it in step with the segments that the sweep has filled. The bytes must also fit if a crash undoes the sweep.
2. Also, if the log is waiting when a sweep ends, the next one starts before the log goes on.
3. The same, with a third of that room.

| Pages, VMs, bytes in a patch | Today | 1 | 2 | 3 |
|---|---|---|---|---|
| 50%, 3, 4,000 | 31 (44; 57) | 24 (9; 60) | 11 (0; 61) | 23 (6; 68) |
| 70%, 3, 4,000 | 35 (217; 181) | 21 (208; 181) | 56 (44; 267) | 42 (25; 299) |
| 80%, 7, 4,000 | 35 (929; 462) | 35 (1,035; 460) | 72 (939; 602) | 91 (1,070; 659) |
| 62%, 4, 300 | 55 (143; 170) | 63 (140; 175) | 98 (94; 185) | 104 (95; 237) |

None was kept, and none ran on real disks. The first does little, because the log uses up the room between two sweeps, and nothing is left to share out.
The second ends the long waits at the default capacity, and four in five of them at 70%. But there its longest wait is worse, sweeps write half as much again, and the store calls itself full all the time.
Its share also swung between 1 and 12 segments from one sweep to the next, with about the same room. I suspect `soon_owed_`, which it deducts, but did not check.
