# What the fixes of 0.4.0 cost

0.3.0 (1c7fb93) and dd6ffb5 ran `keel bench` in turn, three times each, on one otherwise idle machine with 32 cores and one disk. The workloads were a steady load for 20 s, busy links for 30 s,
and a brownout for 70 s. Each cell has the range of the three runs.

| | 0.3.0 | dd6ffb5 |
|---|---|---|
| Steady: wait p50 | 3.0 to 3.5 ms | 4.3 to 4.8 ms |
| Steady: wait p99 | 5.6 to 7.7 ms | 7.3 to 8.2 ms |
| Steady: cores | 6.4 to 7.2 | 7.0 to 7.5 |
| Brownout, outside its faults: wait p50 | 2.4 to 2.8 ms | 3.2 to 3.3 ms |
| Brownout, outside its faults: wait p99 | 4.8 to 5.6 ms | 6.1 to 6.7 ms |
| Busy links: cores | 2.4 to 2.6 | 3.7 to 4.0 |
| Copies begun: steady, busy links, brownout | 0 to 4, 16 to 20, 4 to 14 | None |
| Hand-overs, failovers, and instructions lost or duplicated | None | None |

The fixes were not timed one by one. The longer wait is probably the second sync in each commit.

Busy links take more CPU because more work gets done. In one later run of each build on a shared machine, the guests made 17% of their writes under 0.3.0 and 34% under e471d03, and the p99 wait was 1.24 s and 0.63 s.
0.3.0 spent the links on copies to stand-ins. Those have probably stopped since 75f8c13, after which one slow answer no longer calls one. None of the three workloads has a single sick host, which is what a stand-in is for.

## With the later fixes

6f87c25 was timed against 0.3.0 in the same way.

| | 0.3.0 | 6f87c25 |
|---|---|---|
| Steady: wait p50 | 3.5 to 3.7 ms | 4.5 to 5.2 ms |
| Steady: wait p99 | 6.6 to 9.5 ms | 8.3, 8.9 and **470 ms** |
| Steady: cores | 6.8 to 7.3 | 7.2 to 7.5 |
| Brownout, outside its faults: wait p50 | 2.7 to 2.9 ms | 3.3 to 3.8 ms |
| Brownout, outside its faults: wait p99 | 5.3 to 5.6 ms | 6.4 to 7.4 ms |
| Busy links: cores | 2.5 to 2.6 | 3.8 |
| Busy links: share of their writes that the guests made | 22 to 23% | 42 to 44% |
| Copies begun: steady, busy links, brownout | 1 to 23, 18 to 24, 7 to 10 | None |
| Hand-overs, failovers, and instructions lost or duplicated | None | None |

The run with 470 ms has no explanation.
