# Judging the etcd outlet by etcd

The bench's checks read keel-bank's audit log, which has every request. etcd's history has only writes: a refused swap
leaves an outcome, and not its key or value. So the bench could not simply be pointed at etcd. The `settle` guest's reply
names its swap's number, which joins each instruction to one outcome key and so to one revision. The judge replays those.

Fresh keys alone are a weak load, because a repeated transaction fails its own comparison. Toggles on a few shared keys
are what a repeat can win. With the comparison of `last` removed from the outlet, one pass of the faults showed six swaps
decided twice, three of which wrote again.

## What ten minutes showed that one did not

Nothing was lost or repeated, but recovery from each fault grew from under a second to as much as 11 s by the eighth minute.

The first suspect was the client, which was at 100% of a core and did have [a fault](../decisions/calls/python-client.md#silence). With that
mended the slowdown came back as before, with each etcd member at 110% to 140% of a core. Every transaction deleted the
settled outcomes as a range from number 0. etcd's index keeps deleted keys until it is compacted and a range visits them,
so a swap cost as much as its stream's last ten minutes.

| Option | Costs |
|---|---|
| Delete a fixed window below `settled` | A thousand dead keys in each transaction, and an assumption about how far settling lags |
| Reuse a ring of outcome keys | The history no longer names a swap by its key |
| Remember how far the deletions have got | A number for each stream on the host, which an open provides |

With the last, the same seed's recoveries in the eighth minute took 1.8 s at most. An open still visits the dead keys once.

## A speed test by accident

On two cores the test timed out in one run of six: etcd, the client and the daemons could not take 600 instructions a second and
clear a backlog too, so the queue grew from each fault to the next. A lower rate would leave fewer swaps in flight at each fault. Instead
a VM with 10 s of its load open is sent no more. An independent reviewer compared the two:

| | Before | After |
|---|---|---|
| With cores to spare | | The bound of 1,500 was not reached in four runs; the peak was 1,252 |
| `last` not compared | Caught in 4 runs of 4 | 6 of 7. The miss skipped nothing |
| An outlet slowed to 80 swaps a second for each VM | Fails | Passes, skipping 42% |

So it no longer notices a slow outlet, except by the count of skipped instructions that it prints.

## Noticing a slow outlet

The load backs off when a VM has 10 s of it open, so that a slow machine passes. A slow outlet passed in the same way.

| Option | Verdict |
|---|---|
| A limit on skipped instructions | Rejected. On two cores shared with two spinning processes, a sound outlet skipped 69,661 |
| A limit in milliseconds | Rejected for the same reason |
| Swaps timed in turn with two commits and one round of etcd | Chosen, with a limit of three times |

| Median of swaps over that of their parts, before and after the faults | One at a time | 64 at a time |
|---|---|---|
| 32 shared cores | 0.9, 1.0 | 0.7, 0.6 |
| Two cores, with two spinning processes | 1.2, 1.0 | 0.6, 0.8 |

The outlet shares its thread with the inbox, so slowing that thread would slow both sides. The test that slows it on
purpose puts a relay between the outlet and etcd.

## Details that the manual leaves out

After its faults, the check replays etcd's revision history. Every instruction must have one outcome, in its stream's order, which follows from what its key held and is what its client was told.
