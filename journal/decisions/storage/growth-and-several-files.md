# The store's growth, several files, and applies in slices

## The problem

Two workloads missed their limits. steady.toml had a p99 of 5 ms against 3, and dense.toml did three quarters of its 300,000 blocks a second.
Earlier profiles blamed the store's background work. Growing `data` held the file's lock for 2 ms, batches of applies held the shared thread,
the log and the sweeps spun on one lock, and a store of twice its pages moved 0.4 bytes for each one logged.

## The design

| Change | Why |
|---|---|
| Applies wait in one queue, and run in slices of 20 µs | An append's frame can begin or end between two slices. Each replica's `Sequencer` still orders its reads, exports and copies after its applies, so no caller has to drain the queue |
| An apply that has waited 2 ms runs in any case | A busy thread has few turns, and slices alone would fall behind |
| Segments take turns among eight files | Linux has one lock for all writes to a file, and for its growth |
| The root names the segment where the turns begin | The conversion makes seven empty files and rewrites the roots. Growth pauses meanwhile, so either root describes the store |
| A store that logs over 100 MiB a second aims at three times its pages | It cleans about half as much |
| Such a store grows up to four periods ahead, in four files at once, and counts only the room that it has | See below |
| In RAM, growth reads its pages through a mapping before `fallocate` | See below |
| The sweeper keeps running sums | It walked all replicas after each frame, which was 6% of all processor time in site-4000.toml |

An old store's segments stay in `data`, and gain nothing until the store gives them back or grows. Moving them would have needed a state for each segment.

## What was measured

These are single runs in this order, on a fresh virtual machine of 32 AMD EPYC cores with nothing else on it, and data in RAM. They came before the
last three changes of the table. dense.toml ran for 12 s, and the first run for 25. Its rate comes from the bytes sent.

| dense.toml | Thousands of blocks a second | p99, ms | Cores |
|---|---|---|---|
| Slices, eight files, more room | 61 | 68 | 10.2 |
| Before | 139 | 141 | 13.1 |
| As the first, with larger sends | 98 | 43 | 12.0 |
| As the first, with one file | 165 | 65 | 14.6 |
| As the first, without more room | 260 | 17 | 20.8 |
| As the first, with three frames in flight | 174 | 30 | 16.1 |

**The order decides these, and not the changes.** Half of all processor time in the first run went to the log's `pwrite` and to spinning on its lock.
The hypervisor gives a machine each page only when it is first used, at about 15 µs, and `fallocate` in RAM uses none. So a store that grew took 250 MB/s.
Later runs found memory that earlier ones had used, and slowed when they passed it: the last had no wait over 24 ms in its first 5 s, and then up to 175.

So more room, which a prototype had shown to be the cheapest gain, was a loss on a fresh machine. That led to growing ahead, without the lock,
and to cleaning within the room that is there. **Those changes have not been timed on a fresh machine, and dense.toml has not been shown to hold.**
In the one run that stopped growing, the busiest threads were the core at 0.59, the store's loop at 0.54 and a connection at 0.50. A second store for each host
would have relieved none of what bounded these runs, so it was not built.

| steady.toml, 10 s, on that machine | p50, ms | p99, ms |
|---|---|---|
| Before | 2.25 | 5.08 |
| Slices, eight files, growth in pieces | 2.10 | 4.45 |
| ... without slices | 2.53 | 6.25 |
| ... with one file, grown 4 MiB at once | 2.55 | 9.25 |

The hypervisor was short of processors during the last two, so they overstate each change's gain. The limit of 3 ms is missed. Of the mean wait of 2.2 ms,
0.4 is the first store's.

A third of dense.toml, with small VMs, ran in turns on twelve cores of a heavily shared machine. A block took 87, 76 and 76 µs before, and 74, 74 and 66 after.
The p99 was 16, 15 and 16 ms before, and 11, 17 and 13 after. That profile is flat: no function has 3%, and waking threads has about 12%.

## What failed

- **Growth in pieces of 128 KiB** (d51b7358) shortened each hold of the lock, but left the first use of each page to the log. Reading through a mapping does both,
  and on a disk one `fallocate` is quick, so the pieces went (fb8295f5).
- Writing zeros ahead would use the pages too, but under the lock, and on a disk it doubles the writes.
- Two growths of one file could each read its size and then set it, so that the shorter cut the longer off. `reserve` now does both under a mutex.
- Deferred applies changed the order of tasks in `OverwritingNeverStopsInAStoreThatIsFourFifthsFull`, and found [an older fault](../../bugs/storage/a-full-store-trusted-old-counts.md).
- Larger sends (batches of 256 KiB, and 512 KiB unsent in the kernel) had only the one run above, which says nothing. They would lengthen an output's wait on a narrow link, so they were left out.
- The new tasks at a start shifted the simulator's draws, and twelve scenarios failed. Six had relied on which host claims first or is elected, and now say so.
  Two found a fault: the spares that the controller names for a second loss were cleared on their way to the record, so the slow host that a VM had just left could be called back.

## More room for a fast log was taken out
With growth ahead of the log, dense.toml still [had a p99 of over a second](../../measurements/timing-0.7.0.md) in two runs of three. The best run above had been without more room, and no run had shown a gain from it.
So a store again takes more room only while guests wait for its disk.

## Growth through a mapping was taken out too
More room [was not the cause](../../bugs/storage/a-passing-wait-looked-like-a-full-store.md). The mapping made growth so slow that the log waited for it, and the sweeper took that wait for a full store.
Growth is one `fallocate` again. In fresh memory the log thus pays for each page's first use, as it does in 0.6.0.
