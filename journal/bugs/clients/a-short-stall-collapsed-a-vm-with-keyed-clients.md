# A short stall collapsed a VM with keyed clients

Found by a tester (a model).

**How it showed.** 4,000 clients sent 1,000 payments a second with keys. After the bank had paused for 4 s, the VM did a quarter of that, for good.

**Cause.** About 870 keys can be open, and the other requests wait in the primary's lobby. Each key that closed had every one of them tried again, and each try walked all open keys.

**Fix.** The table of keys counts the open ones by caller and address. The lobby tries a repeat when its own key closes, and a request that lacks pages when pages come.
Requests for room stand in a line for each caller and address, and the oldest goes while there is room. A search of 32 lines a round finds those who may have room that the oldest may not.
The rate is now 1,009 before the pause and 1,006 after it, and the slowest payment took 4.1 s.

| Considered | Why not |
|---|---|
| One line | The room that a large sender must leave to others would never reach those behind it |
| Try the first of every line | Behind one proxy, each of 4,000 callers has a line |
| Search with real tries | They read pages, and a long queue has more than the cache holds |

**What else grows with a queue.** With 200 and with 3,900 clients that never rest, the VM made about the same number of calls a second: 1,940 and 1,610 in one pair of runs, and 1,470 and 1,470 in another, on four cores of a busy machine.
The daemon's profiles were alike, with no function of Keel's above 3%. From reading, these remain, and none is done for all waiting requests at each reply:

| Work | How often | Bound |
|---|---|---|
| A sender's list of awaited numbers | Each request | 256 numbers |
| The inbox's owners, to choose who is next | Each request | Certificates with open requests |
| Requests that lack pages are tried again | Each read, of up to 1,024 pages | 4,096 |
| Forwarded requests are looked over | Every 100 ms | 4,608 |
| Open calls are looked over | Each tick, and each status | 1,024 |

**Tests.** `CrowdedLobby.DrainsWithAFewAttemptsForEachRequest` and `KeyLobby.ARepeatIsTriedOnlyWhenItsOwnKeyCloses`, which count tries.
