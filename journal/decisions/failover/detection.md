# Noticing a dead host

## The problem
A crash cost 1.0 s, of which 0.92 s or more was the lease running out. A shorter lease alone would not do. Heartbeats left from the thread that also
compresses, commits and talks to etcd, which is late by hundreds of milliseconds under load, and between overloaded machines even datagrams had shown gaps of 1 s.
docs/internals/leases.md has the rules that were built.

## The choices
| Question | Options | Chosen, and why |
|---|---|---|
| What does the quick thread renew? | Each VM, or the host | The host. A list of VMs does not fit a datagram, and the thread would need every replica's promise. Heartbeats stay as they were, and a guest needs both. That also gives "only while the daemon makes progress" with no rule of its own |
| How does a replica stop one VM's lease, if beats renew all? | List the refused VMs in each beat, or begin a new term | A term: one number. The price is that the holder's other VMs need a heartbeat within a lease of it |
| What if UDP is blocked? | A TCP lane for beats, or nothing | Nothing. A heartbeat counts as a beat, and a path without datagrams never earns less than 1 s |
| Who measures the path? | The replica, by gaps, or the holder, by the age of its latest grant | The holder. Gaps miss a long steady round trip, with which a 150 ms lease would be over before it arrived |
| Wake for each datagram? | Yes, or read the socket every 20 ms | Every 20 ms, with the answer riding on the next beat. It costs 10 ms of detection on average, and saves about 16 wake-ups in 17 with eight peers. The other way was not built |
| The longest lease | 2 s, or 1.5 s | 1.5 s. A restarted replica must assume it, and flow control allows a takeover 1.3 s |
| The supervisor | A program of its own, a child of keeld, or keeld's parent | The parent, in the same binary. Only a parent can reap, and so know that no runner is left, and systemd kills a child when the main process ends. It holds signed datagrams and no key |

Reasoning found two holes before the simulator ran: a clone's beats could extend what its original had granted, and a member with a long lease could
hold up a change of members for ever. Hence the life beside each term, and the 250 ms that a guest is given ahead.

## The gaps
A thread that asks for a short time slice and does nothing else is punctual even on a swamped machine. Three such threads woke every 20 ms for 50 minutes on 20 cores
with a load average of 15 to 70, from compilers and test clusters (Linux 7.3):

| Late by over | 5 ms | 10 ms | 20 ms | 26 ms |
|---|---|---|---|---|
| Of 449,000 wake-ups | 723 | 38 | 2 | 0 |

I had expected hundreds of milliseconds there. So the danger to a short lease is the network's queues and the pausing of a whole machine, more than
the scheduler. Kernels before 6.12 ignore the request for a slice, and were not measured.

## Fixed against adaptive
The fixed lease of 150 ms is the mutations `lease-never-lengthens` and `short-lease-without-beats` together. `workloads/overload-crash.toml` with links of
40 Mbit/s and no loss, on two shared cores, data in RAM; three alternated runs. Instructions waited 9 to 24 s at the p99.

| | Fixed, 150 ms | Adaptive |
|---|---|---|
| Guests paused for a late renewal | 484, 237, 508 | 2, 0, 0 |
| False suspicions by a backup | 11, 3, 8 | 0, 0, 0 |
| Needless failovers | 0, 0, 0 | 0, 0, 0 |
| The real crash was noticed after, s | 0.20, 0.21, 0.23 | 1.03, 1.04, 0.99 |
| ... and was over after, s | 2.1, 3.8, 2.5 | 2.3, 2.9, 2.2 |

I had expected the fixed lease to fail over needlessly, and it did not: both backups must lose the holder at once, and then still at the end of the claim.
But it paused guests 10 to 25 times a second, and its quicker detection bought nothing, since the takeover was as slow as the links. It would also
lose its VMs to every repeated stall, and run no guest at all over a round trip of 150 ms. The adaptive lease stays.

What no rule can fix is a first stall of over about 0.17 s on a host that was steady. That now costs a failover, where before it had to last 1 s.

With the file as it is (100 Mbit/s, 1% loss), one run noticed the crash after 0.48 s and was over after 1.2 s. With 20 Mbit/s, 5% loss and 20 ms of jitter at each
end, it took **8 s**: 1.4 s to notice, and 0.7 to 3.8 s for each later step, as TCP then carries very little. That misses the promise, and the lease is not the cause.

## The lease store
etcd's heartbeat is 15 ms and its election 150 ms. No member lost its leadership in the runs above, nor in one of `steady-crash.toml` that overloaded a real disk
(p99 1.5 s). The client asks a second member after 40 ms. Behind the lossy link that made 827 requests for four VMs, so its patience now follows the last answer.
In the simulated fleet, with the store away for 250 ms, the worst of 400 VMs is back after 339 ms, with one claim each.

Idle calls had risen to 2.7 a second for each host. Two of those are the seal and the host's own life, read each second to notice an old store, and they share one
request. A third of one is the check of the host's own record. None is a write, so they stay. Nine real hosts sent 3.3 requests a second each, against 0.8 for 0.1.0:
in so small a cluster the controller and its election are a large share.

## Outages
The worst VM, at the peak of a shortened `steady-crash.toml`: a quarter of the memory and disk, the spike at 7 s and the fault at 9.5 s. Every run that finished is listed.

| Seconds | Crash | Freeze of 10 s | keeld killed |
|---|---|---|---|
| 32 cores, real disk | Not measured | 0.25, 0.23 | 0.18, 0.15 |
| 12 cores, data in RAM | 0.30, 0.32, 0.31, 0.29 | 0.40, 0.28, 0.33 | 0.21, 0.23, 0.29 |
| 12 cores, real disk, saturated (p99 of 50 to 200 ms before the fault) | 0.88, 0.49, 0.35 | 1.12, 0.62 | 0.39 |
| ... release 0.1.0, alternated with those | 2.44, 1.17, 1.16 | | |

The full file on those 12 cores gave 0.99 s, with a p99 of 1.5 s before the fault. On 32 cores it did not finish in the time allowed, and a third round there failed,
probably for the room that the interrupted ones had left taken.

A crash was usually noticed within 0.19 s. In the freeze of 1.12 s, load had lengthened the lease and it took 0.36 s. The rest is the claim, two syncs and the backlog,
which stretch with the load. Starting the runner during the claim took the step `resume` from 15 ms to under 1 ms at the median, partly by moving its work into the others.

**A killed daemon misses the aim of 0.1 s.** Its death took 60 to 130 ms to be reported, most of it presumably for the runners to be scheduled and freed; the parts were not timed.
**Other VMs' p99 more than doubled in about half of the runs,** and varied as much before the fault as after it.

`keel bench --chaos` for 420 s (seed 31) and 600 s (seed 32) had 440 faults and 509 failovers, none needless, and no violation. Two outages passed 3 s, both from one instant.
The one that was traced: a host froze for 4.6 s just after a rebuild of the lease store had made every replica suspect, and two suspects are no quorum. The bench does not
allow for that, as it does after a reboot.

## What it costs
Nine idle hosts with 36 VMs, on a loaded machine, in percent of a core; one run each:

| | 0.1.0 | Now |
|---|---|---|
| Each keeld | 1.2 | 3.3, of which the pulse's thread is 1.1 |
| Each etcd member | 2.9 | 9.3 |

## What is left
- A runner that a signal has stopped kept its VM for ever, and is now restarted. One that is frozen through its cgroup, held by a debugger, or waiting for a page from a disk
  whose reads hang while its writes work, is still not noticed.
- A supervisor's word waits for the runners' memory to be freed, and then for the next beat. It could be sent once they can no longer run, and could wake the receiver.
- A backup could start its runner when the holder is merely late. That would take about 15 ms from a failover, but add work just when hosts are slow.

## Details that the manual leaves out

A holder asks each host for a pulse of 150 ms to 1.5 s, and `keel_lease_seconds` shows the present value. It is short only while
nothing has lately been late, in the network or in the holder's own threads (length.cc).
One backup's past delays count only as far as the other's do. A distant backup's lease is longer by the round trip, and a takeover may begin during that part.
No lease spans a round trip of over 1.4 s, so a takeover beside such a backup needs a spare.

A holder stops asking for grants from a replica that it cannot hear or send data to, so a half-broken link cannot keep a VM stuck.

A datagram holds its sender's name, a zero byte, a `Beat` in Protobuf, and an HMAC-SHA256 of all that. At each start the sender makes a key for each receiver,
and sends it in heartbeats. A beat that is no later than the last is ignored. Beats hold only times, counters and ids, and are not encrypted.
