# Back in half a second after a site's loss

**Problem.** `workloads/site.toml` had an outage of 0.73 to 1.37 s on a quiet machine, and separate machines 2.5 s. Noticing the loss takes 0.16 s, and etcd's election 0.15 to 0.3 s from the same instant.

**How it was traced.** The bench's history gave each VM's events and requests, and `perf` the processor time of each thread in each tenth of a second. The cores were saturated from 0.3 to 1.4 s,
and a third of the work was TLS handshakes.

| Cause | Change | By itself, on a shared machine |
|---|---|---|
| A claim that met the election waited for a back-off that grew by half each time, and was sent to dead members in their turn | A host keeps a connection to each member. While a request is overdue it asks for their status, and repeats it once a member has a later term | The last claim came at 0.31 s, against 0.63. Fewer handshakes have a share in that |
| The bench sent every request round a silent primary, each on a new connection | Only the oldest goes round, as in the Python client | Not timed alone |
| To resume a session, OpenSSL 3.0 parsed the client's certificate twice | The server keeps the sessions | A resumed handshake costs the server 0.15 ms against 0.49, and a full one 0.47 against 0.70 |
| The injector measured its victims' memory before the bench began to probe | It does not | 0.06 s to inject, against 0.21 |
| Ending 400 runners and 20 daemons took about 3 s of processor time from the survivors | The bench stops them and cuts them off as before, and ends them from 1.5 s later | Not timed alone |
| When the site returned, a spare often answered just before the backup that it stood in for | A spare that has been away waits 3 s | 1,200 copies against about 2,000. Those compare the rebooted replicas |

The second, fourth and fifth rows change the bench and not Keel.

## On a quiet machine
Three runs of each on 32 cores, before the crashed processes were left to linger and before the bench kept connections to backups. The earlier figures are from another day, so the two were not alternated. **The goal is missed.**

| Outage, s | Worst VM | Median VM | Before, worst |
|---|---|---|---|
| `site.toml` | 0.75, 0.71, 0.70 | 0.55, 0.53, 0.53 | 0.88, 0.73, 1.37 |
| `sites-apart.toml`, with no needless failover | 0.58, 0.80, 0.54 | 0.37, 0.38, 0.36 | 5.3 and 7.1 with 0.4.0 |
| A freeze, and a crash 6 s after it ends, at the peak of a shortened `steady-crash.toml` | 1.27, 0.29, 1.34 | 0.23, 0.21, 1.16 | |

## Not built
| Option | Why not |
|---|---|
| A shorter back-off for etcd | 200 hosts would repeat their transactions at a store that is only slow. A status is answered without the leader |
| A shorter election, or a short lease on a young path | Busy hosts would fail over for nothing |
| One read of the members' lives for a batch of claims, where all but the first wait for two | Built and withdrawn. It might save 25 ms, but shifted every simulated schedule, and two scenarios of flow control then failed. In one, a writer that is forgiven its lead over a slow backup keeps gaining on it. That is still open |
| The members' lives in the claim's own transaction | It would save about 10 ms, and change the check for a restored store |
| HTTP/2 for clients | It would end the handshakes, but Python's standard library has none |
| A lease no longer than that on most of the holder's paths, once a path has been calm for 1 s | It is worth building. A crash 6 s after one backup's freeze took 1.3 s in two runs of three, since a failover needs both grants to end |

**A wrong guess.** The claims were thought to take a transaction each. They were batched already.

## The question for separate machines
On one machine 40 surviving hosts, etcd, the bank and the generator share 32 cores, which a failover saturates. With two cores for each host, is the outage of 1,333 VMs under 0.5 s,
or do 132 hosts' claims at once, or the longest lease among 66 machines, set a later limit?

## What they showed
In one run, 284 of 1,360 VMs resumed after over 3 s. At the median and at worst, detection took 0.18 and 0.56 s, the claim 1.19 and 1.90 s, and the fence 0.77 and 2.25 s. It does not answer the whole question.

- **The bench collapsed first.** 3.2 s before the freeze its pings began to time out, and within two seconds it had taken 159 silences of healthy hosts for faults. It probes each of their VMs ten times a second until one probe is answered,
  which tripled its load and kept the pings late. Probes need a bound, and the generator more than one machine.
- **etcd set the limit.** Its new leader came at 0.74 s, the claims from 1.0 to 2.1 s, and most VMs' second backups claimed as well, since 300 ms had passed. Reads took over 100 ms even before the freeze.
  With 0.4.0 the median claim had come at 0.26 s.
- **The new questions may have made that worse.** 132 hosts asked 50 times a second for as long as a request was overdue. They now stop once a leader answers, and pause for four times as long as an answer takes. That was not run on separate machines.
- **2,638 stand-ins were called** from 4 s after the site's return, though none is on one machine. That was not traced.

## Sparing etcd
etcd's own counters, with 21 hosts and 420 VMs on a shared machine, showed about 1 ms of its processor time for each request. So 132 hosts that each polled 50 times a second needed more cores than it had.
A host at rest sends 4 to 5 transactions a second, with 0.4.0 as well. One run each, in the two seconds around a site's loss:

| | Transactions | Status questions | Requests about VMs | Median from claim to fence | Worst outage |
|---|---|---|---|---|---|
| Before, under `perf` | 441 | 274 | 78 | 42 ms | 0.77 s |
| Before, without it | Not counted | Not counted | 51 | 44 ms | 0.53 s |
| With all below but the comparison and the scrapes | 460 | 72, which a scrape of the hosts explains | 35 | 15 ms | 0.47 s |

0.4.0 was overloaded in the same test, and did not finish. No change was timed by itself.

| Cause | Change |
|---|---|
| Any request that took 25 ms began a poll, and one that took 40 ms was repeated | An overdue request gives each member one read, which it holds until it has a leader. A request is repeated for a new term, a silent member, or after 0.5 s |
| Claims waited behind the batch that had met the election | They join it when it is repeated |
| All but a host's first claim waited for two reads of the members' lives | The change that was withdrawn above. The two scenarios now pass with it |
| The second backup claimed after 300 ms, however slow the store was | It first reads from the store, and waits as long again |
| One backup's stall or youth made a failover take 1.3 s | A path's past counts only up to the longest lease of the paths that share a VM with it. The median of all paths was rejected, as it would shorten two bad paths of one VM. Simulated, such a crash is over within 0.25 s |
| A returned backup that was busy comparing could pass for stalled. This was found by reading | A spare that was away with it is not called for a minute, unless the backup falls silent or says that its disk has stalled |
| 64 of the 67 steps that compare a small VM were of unused state | Unused pages are compared in long runs |
| The bench sent ten probes a second to each troubled VM, and scraped all hosts at one instant | One probe is open at a time, and hosts are scraped in turn. This lightens the load, so outages from before and after it do not compare exactly |

## The question for a second run on separate machines
On one machine etcd has 14 or 40 surviving clients, no distance between its members, and whatever cores it wants. Do 132 hosts that no longer poll it get 1,333 claims through two members on two cores each,
4 ms apart, within 0.5 s, or at least as soon as 0.4.0 did? And does the site return without stand-ins? Fewer hosts would not show it, since the load on etcd grows with their number.

## What the second run showed
Its 1,371 VMs were suspected after 0.16 s at the median, claimed after 0.44 s and resumed after 0.56 s, the last after 0.97 s. etcd's election took 0.26 s of that. **It does not answer the question under load.**

- **The generator collapsed again,** 9 s before the freeze, and never recovered. The guess that the probes alone had caused the first collapse was wrong. Waits had been growing for over a second, and its machine then made
  6.4 million attempts to connect. Afterwards it could reach no host, while the bank's machine found all 4,000 VMs running and protected. Both collapses began about 27 s into the run, for no known reason.
  Connections in the making are limited for each host, and need a limit for all together. The generator also needs more than one machine.
- **The claims were later than 0.4.0's.** etcd had a leader at 0.26 s, with no split vote. Four fifths of the claims came from 0.39 to 0.47 s, and the last at 0.82 s, which was not traced. The fence took another 0.1 s.
  No VM was claimed twice. 25 VMs resumed within 0.5 s.
- **The site returned without stand-ins for its hosts.** All 4,000 replicas were current about 2 s after the last host was ready.
- **The new controller stalled.** From 1.5 s after its election, its main thread stood still for 0.2 to 1.1 s, dozens of times. That cost 25 stand-ins and 8 needless failovers, and it let three more VMs go.
  Other hosts stalled six times in all. The earlier controller had not stalled so, and a slow machine may have a share. A round plans for all 4,000 VMs on the thread that renews leases. That is the suspect, and is still open.

`site.toml`, `sites-apart.toml` and a single crash were not timed again on a quiet machine. At a third of its size, on 12 shared cores, `site.toml` had a p99 of 171 ms both before and after.
The cores were full for half a second after the loss, and for two seconds after the return.
