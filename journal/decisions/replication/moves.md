# Planned moves

The problem: a move's gap was 17 ms at the median and 92 ms at worst, against an aim of 25 ms at worst. A drain
once took 2 s, and copies slowed everyone's commits.

Unless stated, figures are from single virtual machines with 8 EPYC cores, 32 GiB and an ext4 disk without a journal,
with every host on the one machine. Such machines differ in speed, so compare within a row.

## Where the time went

Medians of the hosts' events over `keel bench workloads/moves-200.toml`, in ms after the guest stopped, from one
machine's pair of runs:

| Step done | d762381 | b5ea66c |
|---|---|---|
| Last commit, and the claim | 2.3 | 0.7 |
| Fence | 3.0 | 1.3 |
| Settle and apply | 4.0 | 1.9 |
| State image loaded | 8.1 | 2.0 |
| First swap decided: the gap | 10.9 | 3.8 |

We expected cold page-ins and the bank's TLS connection to matter. They did not: the connection is kept open, the stream
opens while the guest starts, and all that follows the load now takes 1.8 ms. The largest part was reading and parsing the
inbox's remembered replies, which grows to several MB. The first step was the least steady, at up to 49 ms.

## What moved ahead of the stop

- **The claim.** One option was for the heir to claim and then tell the holder to stop. That needs a takeover that waits
  before it fences, and another round trip. Instead the holder swaps the record for its heir, in place of the read with
  which it used to check that etcd was there. A cancellation and a claim now race in one compare-and-swap, with the guest
  running. The price: for a moment the record names a host that does not know it, so a forwarded request carries the
  generation that its sender expects. Without that it would be bounced, and wait 500 ms.
- **The state image.** The heir loads it early, and then follows the patches of each checkpoint that it applies. Reading
  it again and comparing would have kept the read in the gap.
- **The runner.** It starts, maps memory and enters its sandbox early, and reads nothing before its first lease.
- **The backlog.** The heir is told of each commit at once, and the claim waits until it is close.

Not built: loading hot pages early, since they are the ones that change until the last checkpoint; and merging the fence's
sync with the stamp's, which would save about 0.5 ms and touch the rules that safety rests on.

| moves-200.toml, alternated | Median, ms | Worst, ms |
|---|---|---|
| d762381 | 10.9, 10.2, 10.5 | 58, 240, 85 |
| b5ea66c | 3.8, 3.7, 4.1 | 15, 14, 22 |
| c3aa50d, on another machine and not alternated | 3.4, 3.5, 3.7 | 28, 15, 16 |

The worst gap is now the worst stall of the disk or the scheduler that a move happens to meet, so it can still pass 25 ms.

An heir that died just after the claim cost 1.06 s, because the holder waited 500 ms for its acknowledgement and then
400 ms for its fence. Taking the VM back as soon as the heir is silent made that 0.4 s.

## A move that never ended

With the guest dirtying memory faster than the link, an heir is current only now and then. A first version started over
whenever it was not, and in the simulator never finished. It now keeps its place, and goes at the first current moment after 500 ms.

## The slow drain

On a disk capped at 300 MiB/s, three drains of six were unfinished after 5 s. In each, the drained host was the source of
a move that was still copying, and the drain waited for that move. We take the 2.05 s of moves.toml to be the same, though
its history is gone. Cancelling the move would have been simpler, and would have let one operator undo another's work. So the goal
names a stopover, a backup that holds the VM and carries the copy on.

Twenty hand-overs begun together took 30 to 50 ms each on 8 cores, so a host now spaces them 5 ms apart.

## Copies that yield

Backing off at the sender alone misses the receiver's disk, which does most of the work, so receivers report their strain too.
A 1 GiB VM moved to a fourth host beside 100 small ones; latency is of all VMs during the copy, as the median over tenths of a second.
These runs had the earlier write-back, and the rule before the last two corrections below.

| Disk | Copies | Copy, s | p50, ms | p99, ms | The move's gap, ms |
|---|---|---|---|---|---|
| 300 MiB/s | At full rate | 7.0, 7.0 | 17, 15 | 64, 64 | 78, 81 |
| | Yielding | 12.9, 13.0 | 1.2, 1.2 | 6.9, 2.9 | 65, 69 |
| 200 MiB/s, full even without the copy | At full rate | 15 to 16 | 30 to 33 | 77 to 79 | 92 to 98 |
| | Yielding | 23 to 29 | 21 to 24 | 68 to 71 | 91, 799, 801, 808 |

So yielding helps where the copy is the cause, and harms where it is not: the copy then seems to last into the next write-back, and
the VM waits longer for its third replica. That is why it has a floor, and why a host gets used to lasting slowness.

The simulator found two faults in the first rule. A few slow commits on a quiet host kept copies at the floor, so a sample
must now add 25 ms of waiting in all. And an eighth of a rate that was already low made small copies take many seconds, so
nothing yields below 1 MiB/s.

## moves.toml

It does not fit these machines, so it ran with 1 GiB for the large VMs and 16 MiB, nearly empty, for the small, on b5ea66c:

| Disk | Worst gap, ms | Outage, s | Drain, s | Background done |
|---|---|---|---|---|
| Uncapped | 11, 18, 38 | 1.05, 0.97, 0.97 | 0.20, 0.19, 0.24 | 100% |
| 500 MiB/s | 32, 36, 116 | 1.06, 1.02, 1.07 | 0.15, 0.25, 0.12 | 100, 100, 96.9% |
| 300 MiB/s | 1,924, 7, 1,762 | 1.37, 1.01, 0.06 | 0.41, 0.24, 0.21 | 100% |

The gap of a move to another host counts every stall during its copy, and those are what miss the limit. (The 7 ms is of
the move to a backup alone, and the crash with the 0.06 s hit a host with no primary.) On the capped disks every VM stalled for 1 to 2 s
now and then. In the run that we watched, the kernel was then writing back up to 350 MB at once, with about 2.5 GB dirty.

Of a crash's outage, 0.92 to 1.02 s is the lease running out. The rest is four or five syncs in a row, which a full disk
stretches: with the earlier write-back at 300 MiB/s, outages reached 1.39 and 1.64 s. That is the likely cause of moves.toml's 1.506 s.

## Outages over 3 s under chaos

`--seed 202` for 1,800 s gave one such episode this time, of 3.5 s, and `--seed 205` for 600 s one of 5.8 s. In both, one
replica was down or wiped while the primary's disk was slowed, and commits stopped until the slowness or the primary ended. One working
disk is no majority, though the bench, which counts a slow disk as working, reports an outage. The earlier three episodes of seed 202 did not recur, and
their history was not kept.
