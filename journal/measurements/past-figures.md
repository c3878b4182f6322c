# Past measurements

These were on the manual's [page of figures](../../docs/performance.md). From "Method" on, all are of release 0.1.0, which had another store.

## Heavy load with 0.4.0 and 0.5.0

Each workload was shortened to between 5 and 15 s, and run three times with each release. All but the first three kept their data in RAM.
The machine ran nothing else, but its host had other tenants. Nothing was lost or repeated, and load caused no failover.
**No workload met all of its targets.** [The journal](timing-0.5.0.md) has each run.

| Workload | p99 of 0.4.0, ms | p99 of 0.5.0 | Target | Bulk work done by 0.4.0, % | By 0.5.0 |
|---|---|---|---|---|---|
| `busy-links` | 251 to 274 | 15 to 17 | 12 | 45 | 45 to 46 |
| `busy-disks` | 123 to 131 | 16 to 18 | 12 | 55 to 56 | 61 |
| `brownout` | 56 to 59 | 12 to 13 | 12 | 92 to 94 | 87 to 94 |
| `dense`: 20 VMs a host | 212 to 268 | 16 to 29 | 15 | 25 to 30 | 55 to 70 |
| `burst`: the bursting VM | 18 to 20 | 14 to 15 | 10 | All, in 1.4 to 1.7 s | All, in 1.8 to 2.0 s |
| `burst`: its neighbours | 8.0 to 10.4 | 7.5 to 8.0 | 8 | All | All |
| `steady`, with its spike | 5.1 to 12, on 9.3 to 9.7 cores | 5.2 to 8.0, on 7.9 to 8.4 | 3, on 4 | All | All |
| `peak`: 50,000 a second | 2,419 to 3,868 | 25, 29 and 1,578 | 10 | All | All |
| `site`: one of three is lost | 353 to 378 | 83 to 275 | 50 | All | All |

In `site`, the last VM served again after 0.45 to 0.55 s, against a target of 0.5 s. With 0.4.0 and its own bench that took 0.82 to 1.18 s.

## Costs for sizing with 0.5.0

These are from one short run of each file, on three hosts of one shared machine.

| | `sizing-usual` | `sizing-busy` |
|---|---|---|
| A VM's blocks a second | 50, which compress by half | 5,000 random |
| A VM's cores, on three hosts together | 0.08 | 0.45 |
| A VM's traffic to both backups | 0.35 MB/s | 47 MB/s |
| A host's cores | 1.6 | 9 |
| A host's link, each way | 56 Mbit/s | 7.6 Gbit/s |
| A rack's uplink, each way | 1.1 Gbit/s | 151 Gbit/s |
| A host's disk | 25 MB/s | 1.7 GB/s, or about 2.1 once it must clean |
| ... in a day | 2.2 TB | 180 TB |

On [six overloaded machines](busy-links-and-disks.md#on-separate-machines), 0.5.0 had a tenth of 0.4.0's p99, but did about a quarter fewer writes.

Through [a rack's loss](fleet.md) with 0.1.0, each of five etcd members used at most 0.25 cores and 215 MiB. At 10,000 swaps a second, `keel-bank` took 3.8 cores and 42 MB/s of disk.

## A store that cleans

`keel bench workloads/FILE.toml --duration 30`, with an early release on a virtual machine of 32 cores. Each workload overwrites its stores three times before it counts, and they clean at
twice their pages. The four ran side by side, on twelve cores and one disk, while other work loaded the rest. There were three rounds, of which the first two had
slightly older code; the table has the last. Every VM did all of its work.

| File | Changes | Bytes written for each sent | Target | p99, ms | Target |
|---|---|---|---|---|---|
| `cleaning-patches` | 8 to 512 bytes, scattered, and some blocks | 3.1 | 3, **missed** | 12 | 5, **missed** |
| `cleaning-hot` | 1 to 16 bytes, in a hot set that moves | 2.7 | 3 | 9.5 | 5, **missed** |
| `cleaning-scan` | 1 to 3 KiB of each page in turn | 3.4 | 3, **missed** | 6.7 | 5, **missed** |
| `cleaning-blocks` | 5,000 blocks a second | 2.25 | 1.9, **missed** | 16 | 15, **missed** |

[An ideal log](../decisions/storage/cleaning.md) would write about 2.15 for those blocks.

With their data in RAM, and the two versions in turn:

| File | | 0.1.0 | 0.2.0 |
|---|---|---|---|
| `resume-large`: a full 2 GiB VM | The median gap of a move, ms | 5.0, 3.7 | 10.6, 8.9 |
| | In a failover, from starting the guest to its first output, ms | 5.8, 5.2 | 7.9, 6.3 |
| `restart-full`: a host with 60 full replicas of 40 MiB | From its crash until all are current, s | 1.04, 1.03, 1.00 | 0.43, 0.42, 0.42 |

So a large VM resumes a few milliseconds later than it did. The last row includes noticing the crash, which took 0.1.0 most of its time.

## Targets with 0.1.0

| File in `workloads/` | Target | 0.1.0 |
|---|---|---|
| `burst` | The bursting VM's p99 at most 25 ms, its neighbours' 10 ms, and committed within 1 s | 17 to 78 ms, 4.4 to 35 ms, and 1.1 to 6.6 s |
| `burst-1gbit` | p99 at most 100 ms, and no failover | 50 ms, and none |
| `idle` | Under 0.1% of a core and 4 MiB for each VM, and no disk writes | 0.07%, 3.5 MiB, and none |
| `overload` | Bounded memory, refusals, and no failover | Met, at 190,000 instructions a second |
| `moves-200` | A gap of 25 ms at worst | Median 3.6 ms, worst 18 ms |

## The first version with the log as its store (cb3124f) against 0.1.0

`keel bench FILE --duration 15 --json`, three runs of each version in turn, on a virtual machine with 32 AMD EPYC cores and one disk. Sync and TLS are on.
In cb3124f's first run the machine's processors were often taken away by its own host; that run is in brackets.

| Load | | 0.1.0 | cb3124f |
|---|---|---|---|
| 59 VMs on six hosts, steady | p99, ms | 5.0, 27, 38 | 6.3, 6.3 (209) |
| | p50, ms | 2.5, 4.5, 5.0 | 3.6, 3.6 (57) |
| | The client's reply: p50; p99, ms | Not reported | 8.8; 18 (110; 354) |
| | Cores | 6.1 to 8.3 | 6.6 (5.2) |
| 24 VMs that change memory in small patches | p99, ms | 22, 66, 166 | 9.4, 11 (14) |
| Two VMs of 2 GiB burst beside 28 others | Their p99, ms | 25 to 26 | 32, 34 (77) |
| | Neighbours' p99, ms | 11 to 14 | 8.6, 9.4 (31) |
| | The burst's length, s | 2.4 to 2.5 | 4.8, 5.1 (7.0) |

## Method

The machine is a virtual one with 32 AMD EPYC cores, 125 GiB, Linux 7.3 and one ext4 disk with no journal.
`vm.dirty_expire_centisecs` is 60000. Sync and TLS are on. The disk takes 2,300 MB/s for some 28 GB and then 480 MB/s, with stalls of
10 to 100 ms for a while after. The set-up of steady.toml writes about twice that much.

```sh
scripts/setup && scripts/build
build/bin/keel bench workloads/steady.toml --json --series    # likewise each file named below
```

[bench.md](../../docs/internals/bench.md) defines each figure. Runs numbered 1 to 3 are of commit d6ed6dc, alternated with the
[baseline](baseline.md), which has textbook Remus timing. So are two of the three runs of steady-crash.
All others are of f3682a0, and single runs unless several are given. The same machine
[misses more of the targets](#after-hours-of-other-work) at other times.

## Targets

| Work | Target | Result | |
|---|---|---|---|
| steady | p99 at most 5 ms | 2.1 to 9.5 ms | Met in 4 runs of 6 |
| | 5 times lower than the baseline, on at most twice its CPU | 67 times or more, on 1.7 to 1.8 times the CPU | Met |
| | At most twice the p99 of a three-member etcd's put (`--etcd`) | etcd: median 1.0 ms, p99 11.5 ms | Met |
| burst | The bursting VM's p99 at most 25 ms, and 20 times lower than the baseline's | 17 to 23 ms; 150 times or more | Met |
| | Neighbours' p99 at most 10 ms | 4.4 to 9.6 ms | Met |
| | Committed within 1 s | 1.1 to 1.5 s | **Missed** |
| burst-unpolled | The first output within 25 ms of the burst's end | 9.0 ms, after a burst of 1.06 s | Met |
| burst-sparse | Bytes sent follow the bytes changed | 0.9 GB for the whole run, against 5.3 GB; p99 3.6 ms | Met |
| burst-1gbit | p99 at most 100 ms, no failover, and within 1.3 times what the link needs | 50 ms, none, and 11.5 s or 1.12 times | Met |
| burst-1gbit-crash | A crash in the burst is over in 3 s | 1.11 s for the worst of three | Met |
| disk | p99 at most 15 ms at 5,000 blocks a second, beside a slow replica, for 20 VMs | [Holds for 4](#the-disk-load) | **Missed** |
| 1,000 hot pages\* | At most 10% slower than natively | 11.1%, 8.1% and 8.4%, with the VM's creation | Met in 2 runs of 3 |
| idle | Under 0.1% of a core and 4 MiB for each VM, and no disk writes | 0.07% and no writes†; 3.5 MiB | Met |
| | Its next instruction as fast as any | Median 2.6 ms, p99 3.4 ms | **Missed:** a busy VM's median is 1.0 ms |
| steady-crash | Back in 1.5 s, and the backlog cleared in 1 s more | 0.95 to 1.00 s, and 0.14 to 0.16 s | Met |
| | Other VMs' p99 at most doubled | 3.3 to 6.3 ms; 10.7 to 6.4 ms; 2.1 to 16 ms | Met in 2 runs of 3 |
| overload | Bounded memory, 429s, no failover, quick recovery | [Below](#overload) | Met |
| moves-200 | A gap of 25 ms at worst | Median 3.6 ms, worst 18 ms | Met |
| moves | Its limits | Gap 5.9 ms; 21 primaries drained in 0.12 s; others' p99 2.2 ms | Met |

\* `PYTHONPATH=tools:python /usr/bin/python3 -m harness.compute`

† From `/proc`, for the daemons and runners of 60 VMs that were sent nothing, over 25 s on three hosts.

## Steady load

59 VMs on six hosts take 2,000 instructions a second, with a spike to 10,000.

| Run | Median, ms | p99, ms | p99.9, ms | Cores | Sent, GB | Written, GB |
|---|---|---|---|---|---|---|
| Keel 1 | 1.0 | 9.5 | 31 | 7.4 | 2.2 | 9.0 |
| Keel 2 | 1.1 | 2.1 | 3.7 | 7.6 | 2.2 | 7.9 |
| Keel 3 | 1.0 | 2.3 | 4.2 | 7.5 | 2.2 | 8.0 |
| Keel, three more | 1.0 | 7.3, 2.1, 2.1 | 44, 4.9, 8.2 | 7.4 to 7.5 | 2.2 | 7.9 to 8.1 |
| Keel, `--duration 200` | 1.2 | 25 | 267 | 7.3 | 9.9 | 40 |
| Baseline 1 | 25 | 1,350 | 1,923 | 4.5 | 16 | 32 |
| Baseline 2 | 32 | 4,306 | 4,924 | 4.2 | 14 | 26 |
| Baseline 3 | 25 | 639 | 950 | 4.2 | 16 | 33 |

The baseline outruns the disk, so its p99 is the length of a backlog. While it keeps up, its p99 is about 30 ms.
About 2.5 of Keel's cores go to [polling](../../docs/internals/network.md#polling), which [shortens the p99](../decisions/cost/threads.md).

The usual run ends before most of its own changes are written back to the images, and the long one does not. There, most
seconds have a p99 of 2 to 8 ms, and three spells of 10 to 15 s have 20 to 90 ms, once 430 ms.

## A memory burst

A 2 GiB VM rewrites 614 MiB with random bytes, three times, beside 29 other VMs.

| Run | Its p99, ms | Neighbours' p99, ms | Longest burst, s | Last page to reply, ms | Cores |
|---|---|---|---|---|---|
| Keel 1 | 19 | 6.7 | 1.23 | 12 | 4.3 |
| Keel 2 | 21 | 5.0 | 1.36 | 8.4 | 4.5 |
| Keel 3 | 17 | 5.4 | 1.15 | 8.5 | 4.1 |
| Keel, three more | 22, 18, 23 | 9.6, 4.4, 5.2 | 1.14, 1.08, 1.52 | 8.6 to 9.6 | 4.1 to 4.4 |
| Baseline 1 | 3,913 | 2,504 | 4.55 | 3,396 | 2.7 |
| Baseline 2 | 3,548 | 1,494 | 4.44 | 3,127 | 2.6 |
| Baseline 3 | 4,566 | 2,305 | 4.95 | 3,891 | 2.2 |

![Latency through the first burst of run 1, for the baseline and for Keel](burst.png)

Keel holds the guest to the pace of its replicas, so that replies keep flowing. At about 700 MB/s for each replica, the guest's
thread, the thread that applies to the image and the shared disk are all near their limits. Larger checkpoints
[shorten the burst and lengthen every wait](../decisions/guests/bursts.md).

## A failover

The busiest host of steady.toml dies at the peak. Detecting that takes over 0.9 s of the outage.

![Latency through the crash of run 1, for the baseline and for Keel](failover.png)

Other VMs slow down for about 0.3 s, while the resumed ones work off their backlog. Their p99 in the table is of the 5 s before
the crash and the 3 s after it.

## The disk load

disk.toml with its `count` changed. Every run kept up 5,000 blocks a second for each VM.

| VMs | 4 | 5 | 6 | 8 |
|---|---|---|---|---|
| p99, ms, with the VMs that have a slow replica | 12 | 16 | 63 | 1,198 |
| ... and without them | 5.6 | 14 | 22 | 1,303 |
| Written, MB/s | 510 | 650 | 780 | 970 |

The limit is the one disk: a block goes to three logs and then to three images, which for four VMs is already the disk's lasting rate.

## Guests that spin

Three hosts share four processors with 64 guests that never pause, and keep their data in RAM. In three runs of
[`harness.spinners`](../../docs/internals/runner.md#sharing-processors), on a build without polling, a quiet VM's median reply took 4.4 to 7.4 ms, against 4.1 to 5.9 ms alone.

## Overload

| spike.toml with `--rate-scale` | 1.5 | 2 | 3 | 4.5 | 6 |
|---|---|---|---|---|---|
| Instructions a second at the peak | 15,000 | 20,000 | 30,000 | 45,000 | 60,000 |
| p99, ms | 6.6 | 7.1 | 8.3 | 25.1 | 1,834 |
| Cores | 14 | 15 | 16 | 17 | 18 |

So the highest rate under 25 ms is a little below 45,000 a second. overload.toml has fewer VMs, which batch more, and takes
about 80,000 a second. With `--rate-scale 1.5` it offers 190,000. No VM failed over, 273 requests got a 429, and the overhead ended at
52 MiB for each VM. The rest of the backlog waited in the load generator, and the p99 was back to 2 ms once that was
sent, 20 s after the surge.

## After hours of other work

These runs came after two hours of test suites on the same machine. **All of them miss.** Commit d938557 made one run of each
alone, and then three alternating with fc13d6c, whose storage and commit path are those of the figures above. Both are slow, so
the cause is in the machine; its disk is the suspect.

| | d938557 | fc13d6c |
|---|---|---|
| steady: p99, ms | 11, 7.1, 5.6, 31 | 16, 9.8, 9.4 |
| burst: its p99, ms | 22, 27, 34, 38 | 28, 43, 48 |
| ... its neighbours', ms | 7.5, 11, 14, 14 | 10, 14, 19 |
| ... the longest burst, s | 2.0, 2.7, 2.4, 3.0 | 2.1, 3.2, 2.6 |

## On a slower disk

A second machine has the same processors, Linux 6.18, and a disk that stalls far more: in its bad spells a bare write and sync takes
10 to 190 ms. **There Keel misses the limits of both workloads.**

| | Runs | p99, ms | Neighbours' p99, ms | Longest burst, s |
|---|---|---|---|---|
| steady | 3 of d6ed6dc, 4 of f3682a0 | 7.4, 18, 21, 27, 381, 1,113, 5,249 | | |
| burst | 3 of d6ed6dc | 49, 60, 78 | 23 to 35 | 5.0 to 6.6 |

All replicas share that disk, so no majority can avoid its stalls.

## Long runs of release 0.1.0

These runs are of release 0.1.0. In each, nothing was duplicated, lost or resent, and no check was violated. The first six are of commit
`d938557`, and the last of `f3682a0`. The independent check's three runs shared one 32-core machine; the chaos and
ledger runs each had an 8-core virtual machine with ext4. The simulator's
[million seeds](parts-alone.md#many-seeds) have their own page.

| Run | Faults | Instructions | Worst outage |
|---|---|---|---|
| `keel bench --chaos --duration 1200 --seed 8301` | 592 | 188,937 | 4.7 s |
| The same with `--seed 8302` | 577 | 187,092 | 4.2 s |
| The same with `--seed 8303` | 617 | 186,770 | 2.9 s |
| The [independent check](../../docs/internals/testing.md#the-independent-check), `--fault-seconds 600 --fault-seed 91573` | 159 | 65,250 | 1.5 s |
| The same with `--fault-seed 48211` | 151 | 62,810 | 1.7 s |
| The same with `--fault-seed 66029` | 148 | 63,828 | 1.3 s |
| `KEEL_LEDGER_FAILOVERS=100 python3 -m pytest tests/test_ledger.py` | 100 crashes of the primary; SQLite's `integrity_check` passes | Each equal to the bank's record | Not measured |

The chaos runs had outages over 3 s on four occasions. Twice one replica's host had been wiped while another host's disk was
slowed. Twice every host and lease store member had just crashed, and further hosts crashed or were down as they restarted;
those took 3.4 s.

## Long runs before release 0.5.0

In each, nothing was duplicated, lost or resent. They shared one busy 32-core machine. The simulator's [seeds](parts-alone.md#many-seeds) have their own page.

| Run | Worst outage |
|---|---|
| `keel bench --chaos`, for 17 minutes | 4.8 s, when a host froze just after a rebuild had made every replica suspect |
| The [independent check](../../docs/internals/testing.md#the-independent-check) with `--stand-ins`, each kind of fault for 150 s or more, but for the forced recovery | 2.1 s |

## Power loss on separate machines

Killing a process leaves its unsynced writes in the page cache, so this run cut the power of virtual machines. Four hosts had 3 AMD EPYC cores
each and ext4 on a loop device. Three etcd members shared a fifth machine, the bank had a sixth, and the clients a seventh. Traffic went through
software tunnels, with round trips of about 2 ms. Each boot emptied the host's files in `/dev/shm`. The run was made once, with 37 cuts.

The [independent check](../../docs/internals/testing.md#the-independent-check)'s guests and clients ran throughout, beside [`keel bench`](../../docs/internals/bench.md#a-running-cluster) with
`workloads/power-loss.toml` or a load that overwrites full VMs. They made 124,505 requests and 180,782 instructions.
**None was lost or repeated, no disk was found damaged, and no VM ran twice.** Promise 5 did not always hold.

| The power was cut | Longest silence of a VM that had its quorums |
|---|---|
| On all hosts and etcd, four times during the conversion of data directories that release 0.1.0 had made | 1.6 s after the last start. Four stopped VMs exported the same bytes before and after |
| On one host | 0.4 s for the benchmark's VMs, and 1.0 s for the check's |
| On two hosts within a second, on all with etcd, and on all with the bank | 1.7 s |
| On a host while it was being repaired, on another host, and on all | 2.9 s |
| On all, four times, with each disk limited to 2,000 operations a second | 1.7 s twice, 3.0 s and **3.1 s** |
| On one or all while their disks were nearly full, some of them between the two writes of a root | **3.5 to 7.5 s** after three cuts. After the last, three of the four hosts had no room to vote, and **no VM ran until an operator freed room**, 55 s later |

The store now keeps room for votes however often it restarts, which a unit test shows. The run has not been repeated with that.
The [journal](../testing/independent-check.md#power-loss-after-the-rewrites) has the details.

## `scripts/etcd-chaos` before release 0.5.0

| Run, on a loaded 32-core machine with tmpfs | Faults | Failovers | Instructions | Violations | Longest wait, faults included |
|---|---|---|---|---|---|
| `--seconds 600 --seed 2` | 234 | 266 | 240,498 | 0 | 7.4 s |
| `--seconds 600 --seed 3` | 252 | 268 | 240,858 | 0 | 8.7 s |
| `--seconds 600 --seed 4` | 238 | 255 | 239,775 | 0 | 5.6 s |
| `--per-s 600`, with the comparison of `last` removed from the outlet | 20 | 25 | 34,625 | 6 swaps decided twice | 5.7 s |

Of eleven more runs without that comparison, ten failed, most of them by a timeout.

With seeds 3 and 4 every VM answered within 2.3 s of a fault's end, or within 3.8 s where etcd and every host had
to start again. Seed 2 had one unexplained recovery of 7.1 s, while the machine's load was above 50.

## Twenty Java rollouts before release 0.5.0

The command was `python3 -m pytest -s tests/test_java_rollouts.py --rollouts 20 --fault-seed 1`.
In one such run on a busy 32-core machine, all 186,792 confirmed payments were in the ledger and at the bank once. The 2,188 that the bad releases failed, all on the first VM, were in neither.
Rolling two changed lines of the 225 MiB root out to both VMs took 130 KiB or less between `keel` and the hosts, counting both directions and TLS.

## Steady load in 0.1.0 and 0.2.0

59 VMs on six hosts take 2,000 uneven instructions a second. These runs use a small form of steady.toml: the same rates, VMs of an eighth to a quarter of the size
that are 30% filled, and 5 or 6 s with no spike. There were three runs of each version.

| Case | | 0.1.0 | 0.2.0 | Target |
|---|---|---|---|---|
| 2,000 a second | Wait p50, ms | 2.7 to 4.0 | 3.2 to 3.8 | |
| | Wait p99, ms | 6.4 to 8.1 | 5.9 to 7.3 | 3, **missed** |
| | Cores | 7.7 to 8.7 | 6.4 to 7.1 | 4, **missed** |
| `--rate-scale 0.25` | Wait p50, ms | 2.5 to 2.7 | 2.2 to 2.5 | |
| | Wait p99, ms | 5.5 to 6.2 | 3.9 to 4.2 | 3, **missed** |
| | Cores | 2.4 to 2.5 | 2.2 to 2.5 | 1.2, **missed** |
| A bank that adds no delay | Reply p50, ms | 6.1 to 7.0 | 5.3 to 6.5 | Half, **missed** |
| | Reply p99, ms | 12.1 to 12.6 | 8.7 to 11.0 | Half, **missed** |

The whole of steady.toml runs for 40 s with a spike to 10,000 a second. Two runs of 0.2.0 had a median of 4.3 ms and a p99 of 12 and 20 ms, on 8.0 and 8.3 cores.
A third gave no report, for a reason that is not known. The three runs of 0.1.0 were cut off after 140 s each, so there is nothing to compare with.

### Where the time goes

These are medians at 2,000 a second, from one traced run whose median wait was 3.3 ms.

| Step | ms |
|---|---|
| From the scheduled arrival until the guest is given the request | About 0.4 |
| The guest runs, and its epoch is cut | 0.37 |
| The checkpoint is compressed, sent and checked | 0.32 |
| The backup writes and syncs it | 0.76 |
| The acknowledgement returns, and the primary's own sync ends | 0.25 |
| The swap reaches the bank and is decided | 0.24 |
| The bank waits for its log, and syncs | 0.58 |

Two fifths is two syncs in series, on a disk that seven logs share. Each of the other steps wakes a thread on an idle virtual processor, and then runs with cold caches.
