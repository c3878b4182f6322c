# Claims, first payments and copies at full size

**Problem.** On the loaded fleet the last VM paid again 1.76 s after a site's loss, and 2.0 s after a rack's, against a goal of 0.5 s.

## The question for separate machines
Claims took 0.45 s in etcd, whose members shared two cores with a host each. With four cores of their own, how long do 132 hosts' claims take, and which of the client's waits are left?
One machine cannot say: it has neither 132 clients beside 10,000 instructions a second, nor any distance between the members. Fewer hosts would not show it, since etcd's load grows with their number.
The build notes each step of each slow request to etcd, and each detour of the generator. The scripts are first tried on nine hosts.

## What it showed
The build was 6ea5692a with the change to copies below. Each column is one run, on other machines of the same kind, so a small difference says little.

| Seconds, at the median and at worst | etcd beside hosts | etcd alone |
|---|---|---|
| A site's VMs were claimed | 0.70, 1.27 | 0.35, 0.70 |
| Resumed | 0.74, 1.35 | 0.39, 0.73 |
| Paid again | 0.96, 1.76 | 0.90, 1.29 |
| From suspicion to claim, for both faults | 0.45, 1.10 | 0.16, 0.28 |
| A copy to a stand-in, with its wait for a slot | 11.8, 104 | 5.8, 30 |
| A rack's last VM was protected | 122 | 33 |

## Claims
etcd had a leader 0.23 s after the site's loss. Hosts heard so at about 0.27 s, and their claims then took 40 to 100 ms.

| Cause | Change |
|---|---|
| At an election's end each member fails the read that it holds. Each host then asked all three again before it repeated its claims: 400 reads ahead of 161 transactions | The failure itself is the news. Its term is taken to be one more than the last that was known, and a wrong guess costs one needless repeat |
| The review's timer ran on, so hosts asked once more just after the repeat | A repeat starts the timer again |
| A request of under 40 ms was not repeated, though it had gone to the old leader | Any request from an earlier term is repeated |
| Where a routine read was stuck too, waiting claims could not join the repeated write, and took a round of their own | They join it |

| Not built | Why not |
|---|---|
| A takeover that does not wait for etcd | It needs a second way to order generations. After the election, etcd costs under 0.1 s |
| Routine reads that share one request | A host makes about three a second. The busiest member was 62% idle |
| A controller that lists no records during claims | The leader sent 9 MB/s in that second, probably for those lists. Their share of the wait was not measured |

## From resuming to paying
**Two wrong guesses.** A new connection to the bank was suspected, but hosts keep theirs open, and a stream opened 19 ms after its VM resumed. Nor were the hosts slow to find the new primary.

The generator was. It tried a second host only after four times its average reply, and the replies that ended outages stretched that from 190 ms to 635 ms at the median.
So 1,095 of 1,360 VMs had resumed before any live host had their request. Those whose request was sent in the first 50 ms paid 66 ms after resuming, and the rest about 0.5 s after.

| Option | Why not, or why |
|---|---|
| Leave replies that waited through a failover out of the average | The burst of probes stretches it too |
| Always 100 ms, as in the Python client | Overloaded hosts would get four copies of every VM's oldest request |
| The first copy goes once the host has answered nobody for 100 ms (in use) | A loaded host still answers someone |

**This changes the bench and not Keel.** Outages from before and after it do not compare, but times to resume do.

## Copies
A host sent four copies at once, to whichever hosts, so four to a starved stand-in stopped all its others. So did four to any stand-in, when the old backup returned and needed only 0.3 MB.

| Option | Why not, or why |
|---|---|
| Take the slot from a copy that is slow | It needs a threshold, and the next copy may be to the same host |
| Four for each receiver | Many copies that crawl protect fewer VMs early |
| Four, and one more to each host that is being sent none (in use) | No receiver waits for another. The limit on bytes a second is unchanged |

The last copies were now those from a starved sender. A slow stand-in is still not replaced.

## Needless failovers
None came under load. But 108 VMs failed over afterwards, while the bench compared replicas. Its 99 clients each looked up a host's address with `GET /v1/hosts`, which lists every VM and surveys every host.
Daemons stalled at just the moments of those lists, with their main threads waiting for a core four fifths of the time. The client now asks first for the addresses that its host knows.
That removes the bench's surveys, and not the weakness: a hundred at once can still fail VMs over on hosts of two cores.

## The question for the last run
With these changes, how soon after the election are the claims won, does each VM pay within 0.1 s of resuming, and do the needless failovers end? Only the whole fleet showed any of the three.

## What the last run showed
It was at 0ee8d406, and [has a page of its own](../../measurements/where-the-time-goes.md). The hypervisor took twice as much of the hosts' cores as in the run before, 10% against 5%.

| Seconds | The run before | The last run | What had changed |
|---|---|---|---|
| From etcd's election to the site's median claim | 0.12 | 0.12 | The client. **No gain shows here,** perhaps because more VMs were suspected late, and one of the three members left was starved |
| From the election to the first claim | 0.07 | 0.03 | The same |
| From resuming to paying, at the site's median | 0.52 | 0.06 | The generator |
| The site's VMs resumed, at the median and at worst | 0.39, 0.73 | 0.35, 1.63 | The election was 0.03 s sooner. The worst is set by the lost hosts' longest lease: 0.53 s then, and 1.5 s now |
| The rack's last VM was protected | 33 | 21 | Nothing in the copies |
| Needless failovers while replicas were compared, in VMs | 108 | 0 | The look-up of addresses |
| Needless failovers from starved hosts, in VMs | 0 | 63 | The machines. The rule for sick hosts had small changes too, which were not tried apart |

So nearly all of Keel's gain came with etcd's own machines. The extra slot's share in the copies' gain is unknown, since other hosts were starved in each run. In the simulator, a copy beside four
that crawl at 1 MiB/s ends within 3 s with it, and not without. `site-4000.toml` was not run again.
