# What 200 separate machines showed

[fleet-0.1.0.md](fleet-0.1.0.md) has the figures of the [second series](#the-second-series). Until that section, runs 1 to 5 are those of the
first series, whose figures are there too.

Failover itself needed no change: a rehearsal on 20 hosts gave a worst
outage of 1.05 s, and the first run on 200 gave 1.11 s. etcd elects a new leader inside the second that detection takes,
so losing the leader cost a claim nothing that showed. What broke was around it.

## Repair slowed down with the cluster's age

Three runs on one cluster took 45, 65 and 75 s to protect every VM again. The first guess was that the controller had
been waiting on the dead etcd member, but a call there has a deadline of 2 s. The timeline showed rounds of exactly 128
copies, further apart in each run. The controller's pause is 250 µs for each VM record, and each run had left 4,000
tombstones.

| | Records | Repair began after | It took |
|---|---|---|---|
| Run 1 | 4,000 | 32 s | 13 s |
| Run 2 | 8,000 | 41 s | 24 s |
| Run 3 | 12,000 | 49 s | 27 s |
| Run 4: only live VMs count, and 512 copies at once | 16,000 | 36 s, with a new controller to elect | 9 s |

The two changes were made together and measured once, so their shares are unknown. The limit of 128 was what bound the
rate; now the two copies for each host do. During that repair the worst tenth of a second had an untouched p99 of
47 ms, against 44 ms with 128. Tombstones are still never removed, and the controller lists them in every round.

## The bank's one thread

At 10,000 swaps a second the thread that both decides and serves connections was about 80% busy. Its connections now
go to three other threads, which leaves it at about 28%, and raises the whole process from 0.9 to 1.3 cores.

It was expected to cure the untouched VMs' p99 during a failover, and did not: 52 to 63 ms before, 250 and 78 ms after.
The p99 at the peak did not move either: 8 to 11 ms before, 11 and 13 ms after. It stays for the headroom only. In run 4
the slowness began before any takeover, when the bench starts probing 1,200 VMs, and the generator's own p99 lag was
11 ms against under 1 ms in other runs. So the bench's machine is a suspect, which a second generator would settle.

## The bench raised false alarms

- **Outages of 30 s in warm-up** (runs 2 to 4). Its watcher began by parsing every host's whole event log, on the thread
  that pings. Pings timed out, which counted as a fault, and an idle VM's next instruction then ended an "outage".
  A longer timeout for only the first ping did not help (run 4). Starting at the logs' ends did (run 5 passed), though
  59 hosts still showed a short silence. Pings of the first 2 s now wait longer, which has not been tried on 200 hosts.
- **Twelve violations of check 4** (run 4). A power cut shortened a host's log to before the bench's cursor, so the host
  served it from the start, and generation 1 seemed to follow generation 2. The lines were exact repeats.
  The watcher now drops lines by `boot` and `seq`. Run 5 repeated that fault and passed. The check is unchanged.

## Cutting a rack at one instant

Each machine of the rack waited for an agreed time and loaded one nftables rule, all within 0.1 s. The power cut came
afterwards, under cover of that rule, so that no peer saw a reset.

## The same fleet on one machine

All runs are single ones, on a quiet 32-core virtual machine. [quiet-vms.md](../decisions/cost/quiet-vms.md) has what was cut beforehand.

**The first runs collapsed,** on tmpfs as well as on the disk: a median latency of 31 s, with only 17.5 cores in use. The
generator's four threads ran 8% of the time and waited for a core 88% of it, and the bank's likewise. Each server was the
leader of a session, so Linux's autogroup gave the bench and the bank the same share as one of 200 hosts. The hypervisor
also kept the virtual cores waiting more in those runs, so the shares of the two causes are not known.

Shortened runs on tmpfs, of 13 s with the crash at 7 s and 1% of data. Pinning gave each host two of 28 cores.

| | Cores | Untouched p99 before, during and after, ms | Worst outage, s |
|---|---|---|---|
| One session | 22.3 | 8, 375, 4 | 1.29 |
| A session each, pinned | 18.5 | 10, 266, 6 | 1.41 |
| One session, pinned | 19.6 | 11, 1,547, 511 | 2.40 |
| One session, and quiet epochs of 5 s | 17.9 | 6, 215, 4 | 1.43 |

The last is in use. Pinning saves CPU, but a failover's work then cannot spread. One session has a price: beside other
sessions that keep the cores busy, the whole cluster gets one share, and 90 hosts on 14 contended cores collapsed.

**The bench's abort** was a lack of descriptors. Every request in flight has a connection, and a collapse has no end of them.
Asking before each dial, with a quarter and then half kept free, failed both times on 200 hosts. The likely reason is that a dial
opens up to four sockets, and later. The check is now made for each socket, which has not been tried at that size. A lack of
descriptors is an error with a message.

## Why untouched VMs slow down in a failover

The slowness comes in three steps, which a profile of 50 hosts by fifths of a second explains.

| After the fault | What happens | Change |
|---|---|---|
| 0 to 0.3 s | 800 VMs that lost a backup are probed at one instant, and every host opens more connections to the bank | A host keeps 12 open |
| 0.25 to 1 s | Probes of the 400 silent VMs wait at their backups, each on a connection. They took all of the generator's connections to those hosts, so other VMs' requests queued for handshakes | Such requests have connections of their own, opened beforehand |
| 0.9 to 1.3 s | 400 guests start and take 4,400 waiting requests. The generator also cancelled and sent again those that were about to be answered | It waits 250 ms before that |

So much of it is the measuring: the probes are 4,000 requests a second, against a load of 2,000. Handshakes were about 40% of
the extra CPU in the first and last steps. The second step fits run 4 above, but none of this has been tried on separate machines.

With all three, the p99 of the first 3 s went only from 215 to 193 ms, in single runs of different sizes of data. So the hope that
handshakes were the whole cause was wrong: on one machine the takeovers and their backlog still need more cores than are free.
Not tried: spreading the repair's copies over more time, and telling commits in heartbeats, which would save a quarter of the messages.

## The second series

Commit `029a516`, which added polling event loops, the convoy with a spare backup, fewer checkpoints for quiet VMs, the outlet
on the API's thread, warmed moves and a new write-back. Every run passed, as did a rehearsal on 20 hosts.

**The two series are not a fair comparison.** The machines were others, and their tunnels faster: a round trip of about 1 ms
against 2 to 4, and 250 MiB/s against 40 to 90. The old build was not run again. Bytes, memory and counts compare best.

| Runs 1 to 5 | First series | Second |
|---|---|---|
| Worst outage, s | 1.11, 1.15, 1.10, 1.26, 1.07 | 1.15, 1.09, 1.14, 1.05, 1.07 |
| Median claim, ms | 21, 27, 22, 75, 25 | 9, 10, 12, 12, 10 |
| Untouched p99 before, ms | 10, 11, 8, 13, 11 | 7, 13, 11, 21, 9 |
| ... in the first 3 s | 56, 63, 52, 250, 78 | 46, 48, 151, 62, 39 |
| ... in the next 5 s | 13, 14, 8, 12, 10 | 7, 7, 7, 8, 10 |
| p50, ms | 3.9 to 4.5 | 3.3 to 3.4 |
| Lease store requests | 265, 265, 269, 381, 311 | 306, 273, 334, 281, 281 |
| Protected by repair after, s | 45, 65, 75, 45 | 38, 41, 39 |
| Median host's cores for Keel, at 2,000 and 10,000 a second | 0.13, 0.19 | 0.06, 0.13 |
| ... the busiest host's | 0.20, 0.36 | 0.13, 0.37 to 0.46 |
| Median host's MB/s sent | 0.5, 0.9 | 0.35, 0.8 |
| Median keeld, MiB | 105 | 40 |
| The bank's cores at the peak | 1.4 | 3.8 |

| Other runs | First series | Second |
|---|---|---|
| Four machines: p50 and p99, ms | 4.1, 8.0 | 2.6 to 2.9, 4.4 to 5.5 |
| ... the burst, and its VM's p99 | 7.5 s on links of 148 MiB/s; 138 ms | 3.0 s on 311 MiB/s; 30 ms |
| ... the longer gap of a move | 39 ms | 9 to 20 ms |
| Cores for a quiet, usual and busy VM | 0.007, 0.09, 0.41 | 0.003, 0.07, 0.34 |
| ... MB/s written | 0.11, 3.3, 130 | 0.10, 2.9, 133 |
| ... write requests a second | 25, 420, 2,800 | 14, 410, 3,000 |

- **Polling did no visible harm on 2-core hosts.** Over any window that was summed, of 3 s or more, no host used a whole core. The
  bank's four threads poll all through the peak, which fits its 3.8 cores. No build without polling was run beside it.
- **Opening the probes' connections beforehand did not cure the failover's p99.** The slow tenths of a second are those of the
  takeovers, when the median too rises to 30 to 50 ms. That points at something shared, the bank or the bench. `c0aaf89`, which
  grows their descriptor tables early, came after this build.
- **Repair no longer slows with the cluster's age,** but tombstones are not free. etcd's members grew from about 100 to 200 MiB over
  six runs. With 24,000 tombstones and 100 live VMs, one member sent 10 MB/s and used 0.24 cores, against 0.1 for the others. The
  likely reader is the controller, whose pause between listings now counts only live VMs.
- In run 1, rebalancing made 17 hand-overs in the 7 s before the fault. The cluster was then about a minute old.
- In each run the bench saw one or two healthy hosts miss a ping. The one that was looked at lasted 0.5 s, and its peers logged
  `replica_slow`. None led to a failover.

### Stalls every 31 s

In the run without a fault, the tenths of a second with a p99 over 25 ms were nearly all in two series: 4.8, 35.5, 66.2 and 96.9 s,
and 14.5, 45.7, 76.4 and 107.2 s. Often the median rose too, to 10 to 27 ms, so most VMs waited at once. Other runs reached 220 ms.
The machines' data disks are ext4 with `commit=30`, and every instruction waits for the bank's. That is a guess: the bank
was not tried on another disk.

### Failovers that the report missed

Run 2's event logs have 402 failovers, the report counts 401, and its phases have 397. Run 5 has 451, 448 and 444. The bench converts
each event's time as it arrives, with the best ping so far, and under the failover's load that was wrong by several milliseconds.

| Converted times | Effect | Run 2 | Run 5 |
|---|---|---|---|
| `resumed` after the bank's first decision for the new generation, by up to 8.5 ms | No phases, but it counts in `outage_s` | 4 | 4 |
| `resumed` before the same host's `claimed` | Not counted as a failover, so never judged needless | 1 | 3 |

The second could hide a needless failover. So the five histories were read apart from the report: every VM that failed over had
its primary on a host that was down or frozen. A host's converted times now never go back, which rules the second out.
The first needs no more than the clocks' error, and remains.

## With short leases and stand-ins
Three runs on 200 machines, each after a fix. No answer was wrong in any. The next section has the last, beside the released commit.

| Commit | What happened | Cause |
|---|---|---|
| a0737be | 400 VMs were down for 45 s, until the rack returned. etcd went through 33 elections | A host asked a further member every 40 ms, and again 20 ms after each refusal, for each of any number of requests. Claims landed, but the read of the members' lives never finished. Ten hosts had shown nothing |
| 61b1166 with 43cc395 | The takeovers were prompt, but instructions waited up to 108 s, beginning before any fault | The bench's clients went through another host after a fixed 100 ms. One stall made the generator open 448,000 connections |
| ... and ff96005 | A median of 0.62 s, and a worst of 2.57 s, of which 1.95 s came after the guest had resumed | Not traced. 1,200 fills ran then, and the generator itself lagged by 34 ms at the p99 |

Both collapses were of one kind: a timeout was shortened to suit a short lease, and what followed it was more load. Each host now has one batch out at etcd, so a slow
store gets fewer and larger requests. The Python client also has a fixed patience of 0.1 s, and has not been tried in such numbers.

What to try next: hold fills back while takeovers are under way; read the lives in the claim's own transaction, which would save the fence's 0.17 s; and
put several seat changes in one request.

## A rack's loss with short leases
4,000 VMs ran on 200 machines in 10 racks, and the rack with the lease leader was frozen at the peak. Each column is one run, on the same machines.

| | With short leases | 0.1.0 |
|---|---|---|
| Outage of the rack's 400 VMs: median | 0.62 s | 1.10 s |
| ... worst | **2.57 s** | 1.31 s |
| Medians of detection, claim and fence | 0.22, 0.21, 0.17 s | 0.99, 0.06, 0.004 s |
| Untouched VMs' p99 before the loss, and in its first 3 s | 70 ms, **1,314 ms** | 23 ms, 181 ms |
| Every VM has three whole copies again after | 8.5 s | 28 s, when the rack returned |
| Lease store requests for VMs' records | 2,114 | 387 |
| Cores for all hosts; bytes sent between them | 47; 30 GB | 32; 5 GB |
| Creating and filling the VMs | 53 s | 32 s |

The typical VM is back sooner than with 0.1.0, but the worst is later, and untouched VMs suffer more. The likely cause is that
1,200 replicas are replaced at once, on hosts whose links cost processor time.

| | |
|---|---|
| VMs | **Small:** 64 MiB of memory and 8 MiB of disk, a quarter of it random data. Each touched 2 pages and wrote 1 block a second, beside its instructions |
| Load | `workloads/fleet.toml` for 50 s: 2,000 instructions a second, and 10,000 from 15 s to 35 s. The busiest VM gets about 3% of them |
| Hosts | Virtual machines with 2 cores and 8 GiB of memory. Five also ran etcd |
| Bank, bench | An 8-core virtual machine each. The bank's sync took 0.2 ms |
| Network | Software tunnels that use the hosts' cores, with round trips of about 2 ms |

A rack was only a label: its machines shared no switch. The machines' speeds vary, by up to a factor of two.
