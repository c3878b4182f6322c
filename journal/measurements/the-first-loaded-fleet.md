# The first run of the loaded fleet

[A later run](where-the-time-goes.md) has today's table, and [the decision](../decisions/failover/claims-at-full-size.md) says which guesses here were wrong.

## The question
On one machine, 200 hosts share 32 cores and one disk, and have no distance between them. So it cannot say what an instruction waits for at full size,
which hosts are last after a site's loss, or why. That takes the whole fleet: 4,000 VMs on 198 machines. The scripts were first tried on nine.

## The table
One run of `fleet-site.toml` at 3e7b81ea, on 2027-01-10, with 10,000 instructions a second. Hosts were virtual machines with 2 cores, and no delay was added between sites.
A site with etcd's leader was frozen for 14 s and rebooted, and later a rack. Of 752,071 instructions none was lost or repeated.

| Phase | The limit | Half | 90% | 99% | Last | Half, over the limit |
|---|---|---|---|---|---|---|
| **An instruction, with no fault,** in ms | | | | | | |
| Until the bank has decided | 6.1 | 10.9 | 26 | 81 | 1,184 | 1.8 |
| Until its client is answered | 17.6 | 24.9 | 47 | 150 | 1,332 | 1.4 |
| Each host's median, until decided | 6.1 | 10.3 | 16 | 53 | 130 | 1.7 |
| **A site's loss,** in s, by each of 131 heirs' last VM | | | | | | |
| Suspected | 0.15 | 0.18 | 0.32 | | 0.52 | 1.2 |
| Claimed | 0.16 | 0.70 | 0.94 | | 1.27 | 4.4 |
| Resumed | 0.17 | 0.77 | 1.04 | | 1.35 | 4.5 |
| Paid again | 0.17 | 1.23 | 1.57 | | 1.76 | 7.2 |
| **A rack's loss,** in s, by each of 55 heirs' last VM | | | | | | |
| Suspected | 0.15 | 0.20 | 0.45 | | 1.50 | 1.3 |
| Claimed | 0.16 | 0.68 | 0.88 | | 1.82 | 4.3 |
| Resumed | 0.17 | 0.72 | 1.12 | | 1.85 | 4.2 |
| Paid again | 0.17 | 0.84 | 1.30 | | 2.00 | 4.9 |
| A copy to a stand-in, for each of 2,586 | 0.1 | 1.2 | 21 | | 120 | 12 |

The rack's last column leaves out four failovers from a starved host 7 s later, which `fleet.tables` counts in.

**The limits** come from the idle fleet's medians. A round trip took 2.7 ms between hosts or to the bank, and 2.2 ms from the generator. A sync took 0.35 ms, and the bank's 0.54 ms.
- A decision needs the way in (1.1), a commit (2.7 + 0.35), the way to the bank (1.35) and its sync. An answer adds the bank's set delay (6), the way back, a second commit and the way out.
- A failover needs the shortest lease, 0.15 s, which is also etcd's least time to an election. A claim adds two round trips and a sync, a resume three round trips, and a payment two.
- A copy is 14 MB, at an assumed 1 Gbit/s.

**What the machines did,** as shares of their cores' time, from `/proc` ten times a second. The faults' columns run up to the 90% mark.

| | Hosts, no fault: mean, most | After the site's loss | After the rack's | The bank | The generator |
|---|---|---|---|---|---|
| Computing | 11%, 31% | 15%, 30% | 16%, 31% | 13% | 13% |
| In the kernel, which includes sending | 21%, 41% | 24%, 41% | 27%, 43% | 28% | 20% |
| The network's interrupts | 5%, 8% | 5%, 8% | 5%, 8% | 6% | 4% |
| Waiting for the disk | 6%, 11% | 5%, 11% | 6%, 14% | 8% | 0% |
| Taken by the hypervisor | 6%, 66% | 6%, 64% | 7%, 59% | 0% | 1% |
| Idle | 51% | 44% | 39% | 46% | 63% |
| Sent, in MB/s | 1.1, 10.8 | 1.5, 5.4 | 1.8, 11.5 | 1.5 | 12.7 |
| The disk was busy | 27%, 78% | 30%, 76% | 36%, 68% | 76% | 0% |

Over the whole run, an output waited on average 3.6 ms for its guest, 0.3 for its turn, 4.0 for the primary's store and 6.2 for a backup.

## Why the last were last
- **Instructions: slower machines.** For 82% of the slowest hundredth, the hypervisor was taking over 15% of the primary's cores. At the median that held for 5%.
  Only 1% met a primary whose own work filled its cores, and none a late generator. 17% have no measured cause.
- **Failovers: waiting for others.** Hosts were two fifths idle while claims took 0.45 s in etcd. Its members shared two cores with a host each, and had 9 to 23% idle.
  The rack's first claim came 0.4 s after the freeze. etcd's logs were cut too short to show whether it held an election then.
  Of the site's ten last heirs, two were starved, two ran etcd, and six were 39 to 55% idle. Three of those six suspected only after 0.45 s or more.
  The rack's last VMs were 11 of a starved host, which were suspected only after 1.5 s, the longest lease, and those of one starved heir.
- **From resuming to paying** took another 0.22 s for the median VM. The cause was not measured. A new connection to the bank, and the clients' search for the new primary, both lie in it.
- **Copies: waiting behind slower machines.** 129 took over 30 s. 62 went to two hosts that had lost over half of their cores, and 43 more came from the same senders, which send four at once.
  The last VM was protected again after 122 s.
- **100 failovers were needless,** from hosts whose beats were late. 68 came while the VMs were filled, when nothing was sampled. The other 32 left hosts that had lost 63 to 83% of their cores to the hypervisor.
  The build before sick hosts were judged by their beats had 3, in a run whose load collapsed.

## What follows
The hosts are not busy, so less work for each would gain little.
1. Claims are most of a failover. They need etcd on cores of its own, or fewer and larger transactions, or a takeover that does not wait for etcd.
2. A stand-in that copies slowly should be replaced, and should not hold a sender's turn.
3. The instructions' tail belongs to starved primaries. Their VMs would have to move before the beats are late.

## Earlier runs
With 0.5.0, a site's last VM resumed after 0.97 s, on a fleet that was nearly idle because its generator had failed. [Other runs](fleet.md) are older still.

Just before this run, with HTTP/1.1, the same workload collapsed. The hypervisor took 30 to 55% of the bank's cores, a backlog formed, and the generator made 5.3 million attempts to connect. There was no verdict.
With HTTP/2, at most 858 instructions were open at any of the 5 s marks. But the bank's machine was not starved that time, so the two runs do not prove the cure.

On nine hosts at 462 instructions a second, a site's VMs had resumed after 0.36 s and paid after 0.66 s.
