# Where the time goes

## The question
On one machine, 200 hosts share 32 cores and one disk, and have no distance between them. So it cannot say what an instruction waits for at full size,
which hosts are last after a site's loss, or why. That takes the whole fleet: 4,000 VMs on 198 machines.

## The table
One run of `fleet-site.toml` at 0ee8d406, on 2027-01-10, with 10,000 instructions a second. Hosts were virtual machines with 2 cores, each etcd member had its own with 4, and no delay was added between sites.
A site with etcd's leader was frozen for 14 s and rebooted, and later a rack with a follower. Of 752,071 instructions none was lost or repeated. **The run missed its limits on outages and on needless failovers.**
[The manual](../../docs/fleet.md#repeating-it) has the steps.

| Phase | The limit | Half | 90% | 99% | Last | Half, over the limit |
|---|---|---|---|---|---|---|
| **An instruction, with no fault,** in ms | | | | | | |
| Until the bank has decided | 4.3 | 8.0 | 18 | 66 | 677 | 1.9 |
| Until its client is answered | 14.4 | 19.5 | 38 | 117 | 729 | 1.4 |
| Each host's median, until decided | 4.3 | 7.7 | 13 | 34 | 47 | 1.8 |
| **A site's loss,** in s, by each of 132 heirs' last VM | | | | | | |
| Suspected | 0.15 | 0.28 | 0.56 | | 1.51 | 1.9 |
| Claimed | 0.15 | 0.36 | 0.64 | | 1.61 | 2.4 |
| Resumed | 0.16 | 0.41 | 0.76 | | 1.63 | 2.6 |
| Paid again | 0.16 | 0.51 | 0.86 | | 1.67 | 3.2 |
| **A rack's loss,** in s, by each of 127 heirs' last VM | | | | | | |
| Suspected | 0.15 | 0.17 | 0.48 | | 0.57 | 1.1 |
| Claimed | 0.15 | 0.27 | 0.57 | | 0.84 | 1.8 |
| Resumed | 0.16 | 0.31 | 0.60 | | 0.94 | 1.9 |
| Paid again | 0.16 | 0.45 | 0.65 | | 1.00 | 2.8 |
| A copy to a stand-in, with its wait for a slot, for each of 1,268 | 0.1 | 4.3 | 10 | 16 | 20 | 43 |

73% of the site's VMs and 71% of the rack's paid again within 0.5 s. The bench's own `outage_s` was 1.71 s.

**The limits** come from the idle fleet's medians. A round trip took 1.9 ms between hosts, and 2.3 ms to the bank. A sync took 0.13 ms. The generator's round trip and the bank's sync are taken to be a host's.
- A decision needs the way in (0.95), a commit (1.9 + 0.13), the way to the bank (1.15) and its sync. An answer adds the bank's set delay (6), the way back, a second commit and the way out.
- A failover needs the shortest lease, 0.15 s, which is also etcd's least time to an election. A claim adds two round trips and a sync, a resume three round trips, and a payment two.
- A copy is 14 MB, at an assumed 1 Gbit/s. A stand-in got up to about 30 of them.

**What the machines did,** as shares of their cores' time, from `/proc` ten times a second. The faults' columns run up to the 90% mark.

| | Hosts, no fault: mean, most | After the site's loss | After the rack's | The bank | The generator |
|---|---|---|---|---|---|
| Computing | 10%, 21% | 17%, 26% | 13%, 22% | 8% | 12% |
| In the kernel, which includes sending | 18%, 29% | 25%, 38% | 21%, 34% | 21% | 19% |
| The network's interrupts | 4%, 7% | 5%, 7% | 4%, 8% | 5% | 4% |
| Waiting for the disk | 2%, 4% | 2%, 4% | 2%, 6% | 3% | 0% |
| Taken by the hypervisor | 10%, 56% | 10%, 73% | 9%, 67% | 1% | 13% |
| Idle | 56% | 42% | 51% | 62% | 53% |
| Sent, in MB/s | 1.4, 6.3 | 2.2, 3.6 | 1.5, 4.5 | 2.3 | 14.2 |
| The disk was busy | 14%, 31% | 16%, 42% | 17%, 38% | 51% | 0% |

41 hosts lost over 15% of their cores to the hypervisor, and are called *starved* below. Two etcd members lost 39% and 55%.
Over the whole run, an output waited on average 1.5 ms for its guest, 0.2 for its turn, 2.1 for the primary's store and 3.4 for a backup.

## Why the last were last
- **Instructions: slower machines.** For 95% of the slowest hundredth, the primary was starved. At the median that held for 8%.
- **Failovers: long leases.** 558 VMs took over 0.5 s, and 359 of them were suspected only after 0.3 s. 191 of those came from hosts that had been starved in the last 5 s.
  Why the others' leases were long was not measured. The site's last 20 VMs were those of one host, which had lost 59% of its cores and held the longest lease, 1.5 s.
- **Then slower heirs.** Of the other 199 late VMs, 114 had a starved heir.
- **etcd is no longer the cause.** It had a leader 0.20 s after the site's loss. From suspicion to claim took 0.11 s at the median, with the election, and 0.46 s at worst. From resuming to paying took 0.06 s.
- **63 failovers were needless,** from three hosts whose beats were late. Each had lost 76 to 82% of its cores in the second before. 33 came before the measured time, and 30 at the peak.

## What follows
1. A lease grows so that a slow host keeps its VMs, and then its death is noticed late. A shorter one would add needless failovers. On machines like these both goals can be met only if a starved host's VMs move away, by plan, before either happens.
2. That would cut the instructions' tail too.
3. Copies wait for their turn at the few spares of each host. More spares would spread them.

## Earlier runs
[The first loaded run](the-first-loaded-fleet.md) paid again after 0.96 s at the median, and 1.76 s and 2.0 s at worst. [The decision](../decisions/failover/claims-at-full-size.md) has the run in between, and what each change gained.
