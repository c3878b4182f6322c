# The fleet runs of release 0.1.0

4,000 VMs ran on 200 separate machines in 10 racks. Five times, the rack that held the lease leader was cut off
and lost power at the peak of the load. The worst VM was back in **1.05 to 1.15 s**. Nothing was duplicated, lost
or resent, and no healthy VM failed over. [Sizing](../../docs/sizing.md) works out the hardware for full-size VMs.

## What ran

| | |
|---|---|
| Build | Commit `029a516` |
| VMs | **Small:** 64 MiB of memory and 8 MiB of disk, a quarter of it random data. Each touched 2 pages and wrote 1 block a second, beside its instructions |
| Load | `workloads/fleet.toml`: 2,000 instructions a second, and 10,000 from 15 s to 35 s, so 411,751 in a run. The busiest VM gets about 3% of them |
| Hosts | Virtual machines with 2 AMD EPYC cores, 8 GiB of memory and an 8 GiB loop device. Their sync takes under 1 ms, and `vm.dirty_expire_centisecs` is 60000. Five also ran etcd |
| Bank, bench | An 8-core virtual machine each |
| Network | Software tunnels that use the hosts' cores. Between ten pairs of hosts, a round trip took 0.7 to 1.3 ms, and one stream carried 206 to 303 MiB/s |

A rack was only a label: its machines shared no switch. The machines' speeds vary, by up to a factor of two.

## Repeating it

1. List 200 hosts, five lease members and the bank in a [cluster file](../../docs/operations/install.md#separate-machines). These runs set
   `log_mib` to 512. Run `keel init`, copy the folders, and start each.
2. Find the lease leader with `etcdctl endpoint status`, and start the load. Set-up took 18 to 23 s.

   ```sh
   keel --profile prod/profile.toml bench workloads/fleet.toml --bank 10.0.9.1:7500 --history run.history
   ```

3. About 20 s after warm-up, drop all of Keel's packets on that rack's machines, and note the time. Then cut their
   power. Here nftables cut all 20 at an agreed time, and a power cut that dropped unsynced writes followed within 3 s.
4. Later, remove the filter and start them again on their old disks.
5. Put the times in a [faults file](../../docs/internals/bench.md#a-running-cluster), and judge the run.

   ```sh
   keel check run.history --faults faults.toml --json
   ```

The bench ends by reading the bank's whole audit log, which takes about 30 s longer for each earlier run.

## Losing the rack

The runs followed each other on one cluster, and `keel bench` and `keel check` passed each. A lost rack had about
400 primaries and 800 backups, and never the controller. Runs 4 and 5 also had [further faults](#further-faults).

| | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| Outage, median | 1.01 s | 0.99 s | 1.00 s | 0.99 s | 1.01 s |
| **Outage, worst** | **1.15 s** | **1.09 s** | **1.14 s** | **1.05 s** | **1.07 s** |
| Backlog cleared within a further | 0.15 s | 0.18 s | 0.53 s | 0.18 s | 0.24 s |
| Lease store requests | 306 | 273 | 334 | 281 | 281 |
| Untouched VMs' p99 in the 5 s before | 7 ms | 13 ms | 11 ms | 21 ms | 9 ms |
| ... in the first 3 s | 46 ms | 48 ms | 151 ms | 62 ms | 39 ms |
| ... in the next 5 s | 7 ms | 7 ms | 7 ms | 8 ms | 10 ms |
| ... over the whole run, with its p50 | 22, 3.4 ms | 25, 3.3 ms | 26, 3.4 ms | 34, 3.4 ms | 20, 3.4 ms |
| The rack came back after | 74 s | 74 s | 74 s | 22 s | 22 s |
| Every VM protected after | 38 s | 41 s | 39 s | 24 s | 24 s |

A sixth run had no fault: p50 3.3 ms, p99 8.8 ms, p99.9 41 ms.

Repair waits 30 s for a host to return, so the 1,200 copies of runs 1 to 3 took 8 to 11 s. In runs 4 and 5 the rack
returned in time. Its stale replicas caught up in 2 s, with about 0.5 GB in all.

| Phase, median and worst in ms | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| detect | 985, 1023 | 950, 1014 | 973, 1023 | 961, 1030 | 988, 1228 |
| claim | 9, 113 | 10, 66 | 12, 120 | 12, 29 | 10, 1339 |
| fence | 2, 12 | 2, 10 | 2, 36 | 2, 11 | 2, 11 |
| settle | 2, 11 | 2, 10 | 2, 14 | 2, 19 | 2, 9 |
| resume | 0.4, 4 | 0.4, 7 | 0.4, 5 | 0.5, 13 | 0.4, 4 |
| output | 7, 24 | 7, 38 | 7, 42 | 7, 20 | 7, 24 |

The phases of runs 4 and 5 include their further faults. Times of faults are from the hosts' own clocks, which
agreed with the bench's within about 30 ms. About 15 s into each failure, `keel status` took 0.59 to 0.64 s and
`keel vm list` 0.63 to 0.71 s.

## Further faults

The first came at the peak, with the rack still down. The others came after its return, at 2,000 instructions a second.

| Fault | Run | VMs | Outage, median and worst | Untouched p99 before, during, after | Protected after |
|---|---|---|---|---|---|
| Power cut, for 10 s, of a host that had taken over 2 of the rack's VMs 2 s earlier | 5 | 22 | 0.97, 1.36 s | 36, 7, 10 ms | 20 s |
| Power cut, for 10 s, of a host that had taken over 5 | 4 | 25 | 0.96, 0.98 s | 7, 10, 13 ms | 11.5 s |
| The busiest VM's host frozen for 10 s | 4 | 22 | 1.00, 1.04 s | 7, 6, 14 ms | 11.1 s |
| A host that had taken over 8, frozen for 10 s | 5 | 28 | 1.03, 1.04 s | 7, 7, 7 ms | 10.9 s |

In the first, six of the host's VMs had now lost two replicas, so they paused for about 11 s. Their outage counts from
the host's restart, which gave them a quorum again.

## What each host used

Each cell is the median host and the busiest, from `/proc`. The first column is the last 40 s of the run without a
fault, when images were being written back. The others are the 180 hosts that stayed up in run 3.

| | 2,000 a second | 10,000 a second, and the failover | Repair |
|---|---|---|---|
| Cores for keeld and guests | 0.06, 0.13 | 0.13, 0.37 | 0.14, 0.25 |
| Cores in all, with tunnels and etcd | 0.16, 0.48 | 0.32, 0.78 | 0.37, 0.83 |
| Network sent, MB/s | 0.35, 3.7 | 0.8, 4.1 | 19, 26 |
| Disk written, MB/s | 1.9, 4.9 | 1.6, 5.9 | 19, 33 |
| Memory of keeld, MiB | 40, 88 | 40, 72 | 49, 82 |
| Memory of its guests, MiB | 374, 380 | 374, 386 | 377, 394 |

An etcd member used at most 0.25 cores and 215 MiB. At the peak the bank used 3.8 cores, since its four threads
then [poll](../../docs/internals/network.md#polling), and the bench 2.3.

## Full-size VMs on four machines

`workloads/machines.toml` runs three VMs, each with 2 GiB of random data and 100 instructions a second. Each run had
four 4-core hosts of its own, with the default logs on their system disks. Round trips took 0.7 to 2.2 ms. In runs 2
and 3 one host had slow links.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Undisturbed p50 and p99 | 2.9, 5.5 ms | 2.8, 5.2 ms | 2.6, 4.4 ms |
| One TCP stream between the bursting VM's host and each backup | 311, 311 MiB/s | 327, 65 MiB/s | 328, 84 MiB/s |
| A burst over 30% of that VM committed in | 3.0 s | 9.7 s | 8.8 s |
| ... which is, to each backup | 204 MiB/s | 63 MiB/s | 70 MiB/s |
| ... with that VM's p99 at | 30 ms | 60 ms | 106 ms |
| The longer gap of two moves: to a backup, and to a host with no replica | 20 ms | 9 ms | 10 ms |
| A host cut off and killed: its primaries | 1 | 3 | 3 |
| ... the worst of them back in | 0.95 s | 1.01 s | 0.98 s |
| ... its three replicas rebuilt after, with the 30 s wait | 58 s | 55 s | 59 s |

A burst went at the pace of the slower backup.

## What fell short

- **Untouched VMs slow down during the failover,** to a p99 of 39 to 62 ms, and 151 ms in run 3. It lasts under a
  second, around the takeovers. The survivors' cores were mostly idle over those 3 s. In the measured build, the bank and the
  bench stall for 20 ms whenever their [tables of descriptors grow](../decisions/cost/http-thread.md#what-else-was-on-the-core), which may be part of it.
- **The fleet stalls briefly about twice in 31 s,** with or without a fault: for a tenth of a second, the p99 is 30 to 220 ms.
  The machines' file systems commit their journals every 30 s, which makes [the bank's disk a suspect](fleet.md#stalls-every-31-s).
- **Deleted VMs cost the lease store for an hour,** until their tombstones go. After 24,000 had been deleted, one etcd member sent 10 MB/s in a
  cluster of 100 VMs, and the members' memory had doubled.
- **The phases leave out 5 of run 2's failovers and 7 of run 5's.** The bench's conversion of clocks
  [put their steps out of order](fleet.md#failovers-that-the-report-missed). The worst outages include them.

## The same fleet on one machine

`workloads/rack.toml` runs 200 daemons and 4,000 guests of 16 MiB, at 2,000 instructions a second, and crashes the lease
leader's rack. **It holds only with its data in memory,** which is not durable. These are single runs on
[the 32-core machine](../../docs/performance.md#method), of commits f3682a0 and 20fa8b9.

```sh
keel bench workloads/rack.toml --json --series --dir /dev/shm    # 50 GiB; or a folder on a disk
```

| | Limit | In memory | On its one disk |
|---|---|---|---|
| Creating and filling the VMs | 120 s | 14 s | 89 s |
| Worst outage | 1.5 s | 1.07 s | No report |
| Untouched VMs' p99 | 25 ms | 3.6 ms; 40 ms in the failover's first 3 s | **Falls behind** |
| Every VM protected after | 90 s | 41 s | |
| Lease store requests | 800 | 250 | |
| Background work done | 97% | 100% | |
| Lost, duplicated, needless failovers | 0 | 0 | Not checked |
| Cores | | 12 | |

In an earlier run of each kind, `keel status` took at most 0.64 s with the rack down, and `keel vm list` 0.86 s.

The disk takes about 70,000 writes a second, for 200 hosts. Their logs need 45,000, and with the images' write-back requests
were piling up before the crash. Late in the run the file system also failed many hosts' syncs for lack of space. That took
their disks out of service and left 102 VMs paused.
