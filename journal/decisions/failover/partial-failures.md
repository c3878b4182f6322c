# Back within a second from partial failures

## The problem
A clean crash cost 0.25 s, but a host that half worked silenced its VMs for 1 to 2.7 s. `PartialFailure` in the simulator reproduced all but the crawling disk.
The holder judged its own links, so it had to learn its backups' health through the bad link, and invite them through it too. Meanwhile it asked for ever longer leases, and got them.

## Who judges
| Option | Why not, or why |
|---|---|
| Lower the holder's bars and waits | Three trips through a queue of a second remain. Not built |
| Backups refuse a sick host every lease | The pulse is for all VMs between two hosts, so one whose other backup is dead would pause for good. Not built |
| Backups chart each host's beats, cap its leases for 0.8 s, and fail over each VM that can go (in use) | The decision needs nothing from the sick host. The guest runs until it is fenced, so a claim that fails costs nothing |

Beats tell a sick host from a busy one, since their thread is punctual under load. Backups now beat to each other too, so that each has a second host to compare with.
The holder's own judgement stays for what beats cannot show: large packets that vanish, and a link that has been slow for long. It was meant to be deleted, and was not.

## Figures
The slowest answer in ms over three seeds, and `silence_s` of `partial-failures.toml` on 12 cores of a machine that others were loading. The earlier runs are of three successive versions.

| Fault | Simulated, before | After | Real processes, earlier, s | The last version, s |
|---|---|---|---|---|
| A link of 2 Mbit/s | 1,937 to 2,252 | 677 to 816 | 0.20, 1.13, 1.61 | 0.48, **1.48** |
| 40% loss | 988 to 1,396 | 648 to 671 | 1.17, 0.82, 0.71 | **1.37, 1.09** |
| A daemon that runs 4 ms in 100 | It kept its VMs | 282 to 294 | 0.73, 0.97, 0.68 | 0.85, 0.72 |
| A crawling disk, whose reported 1.2 s was not reproduced | 27 to 33 | The same | 0.04, 0.02, 0.03 | 0.70, 0.05 |
| A hung main thread | 981 to 996 | 821 to 842 | 1.00, 1.00, 1.01 | 0.88, 0.87 |
| It cannot receive | 1,592 to 1,619 | 593 to 624 | 0.63, 0.64, 0.67 | 0.60, 0.95 |
| A crash just after a backup's start | 992 to 1,381 | 842 to 857 | 0.85, 0.87, 0.92 | **1.00,** 0.87 |
| A crash, and an heir restarts | 1,952 to 1,993 | 741 to 752 | 0.87, 0.89, 1.01 | **1.01,** 0.68 |
| A crash, with 50 ms on each of etcd's links | 935 to 1,108 | 492 to 508 | 2.48, 4.2, 4.2 | **1.36,** 0.67 |

**The goal of 1 s is missed with real processes,** and the workload fails its limit. One more run, with only two cores' time to be had, took 3 to 4 s for nearly every fault.

Each gain has one cause: the chart for the first three and the sixth, the end of beats for the hang, a young lease of 0.8 s with the evidence of grants for the next two, and lives read in the claim for the last.
In the runs of 4.2 s no claim came until the delay ended. The one whose logs were kept had lost its etcd leader: the members were 200 ms apart, and their election timeout is 150 ms.
systemd waits 1 s before it restarts a daemon, which the bench does not.

## Wrong guesses
- Loss was to be found in 0.3 s, and took 1 s. What TCP sent between its stalls passed for load, and wiped the blame. Once load excused only lateness, it took 0.7 to 0.8 s.
  But on 198 machines 68 VMs then failed over while they were being filled, so load excuses missing beats again. Load must move nothing, and that outranks the second. The fleet has not been run since.
- With UDP blocked one way, a host looked deaf, and 8 of 2,000 seeds moved its VMs. Its beats now say that its heartbeats are answered.
- A claimant was not to stand back for a holder that merely ailed. But the beats that follow any jam look like that.
- Quicker failovers exposed a fault in the calls' clock: a new holder took a reading from its earlier turn for a fresh one, and put a call in doubt needlessly.

## A mass failover
On 198 machines a claim took 0.3 s even with no election, and the fence 0.2 s more. In front of them in etcd were up to four notes of lone commits from every host, and from 0.65 s a thousand stand-ins.
So the claim now reads the lives in its own transaction, and the rest waits when several hosts fall silent together. Neither was timed by itself.

`site-4000.toml` at a quarter of its size filled 8.2 of 12 cores before any fault, and its outage was 1.4 s. The failover itself took about 5 ms of processor time for each VM, mostly for the first pages of its memory.
The main thread had 42% of the samples at rest, much of it for a whole `advance` of each idle VM fifty times a second. With a backup down, every VM had whole ticks at that rate too. Both now come ten times a second. That was not timed, and nor was the workload at its full size.

## Scarce processors
`mixed-day.toml` on 12 cores had outages of 1.08 and 1.02 s, and backlogs of 2.5 and 1.6 s. Two more runs shared those cores with a full build, and were cut off after 100 s, one with 21,000 instructions open.
The outage of 7 s that had been seen once was not reproduced, and its cause is still not known.

## Two seeds
Seed 53429376 showed that the excuse for a busy disk had no end. A disk that answers every 2 s shows no new speed, so it passed for busy, and its VM was silent for over 3 s.
The excuse now ends when a write has waited 1 s.

Seed 53402965 left a connection silent for 3 s at 3e7b81ea. Its trace shows the simulated operator's stop landing 11 ms after the trial had begun to time, with no start to follow.
So the VM was rightly stopped. 5e9888d5 had already mended the trial.

## Resting with a backup down was taken out
An idle VM that lacked a backup was left alone between heartbeats. With that, a power cut that damaged the other backup's last frames paused the VM in about half the runs of its test.

The link is the mark. When the third member is marked out, the backup writes its record and so one frame. That came 0.94 s into the test's sleep of 1 s, and with resting after 1.06 to 1.15 s, in three runs each.
So the test damaged two frames, and only the newest has an echo outside the log. Made to damage two, it pauses the VM without resting as well. That is the known price of a log whose end is lost.
Resting only delayed the mark, which takes three ticks in turn. A VM now rests only while it is protected, when no such duty can be due, and the test waits for the mark.

## Three causes that traces showed
Each beat was logged during `partial-failures.toml` and its two faults of links alone. The machine was shared, with load averages of 60 to 200, so the real figures only guide.
The guess had been that the excuse for load cost the time. It costs about 0.3 s, and was left as it is.

| Cause | Change | Its gain by itself |
|---|---|---|
| As a host fell sick, its backups asked spares for its seats. A spare's first beat showed a long gap, so most hosts looked unwell, and nobody was blamed for 0.5 s. Meanwhile the sick host got leases of 1.5 s. The scenarios had no spares | A first beat is neither missed nor late, and a host whose beats may end at any time is not counted | Simulated with spares: 2 Mbit/s from 1,913-2,148 ms to 628-771, and 40% loss from 953-1,307 ms to 596-810 |
| A core whose ticks came 200 ms late excused the holder at each of them, and so suspected nobody. This may well be the outage of 7 s above | A stall excuses no holder that the pulse had already missed | Simulated: from over 3 s to under. With 36 VMs on two cores, where they need five, the slowest detection went from 5.8 s to 0.68 s, in one run of three crashes each |
| The successor waited out a long lease for 0.4 to 0.8 s after the old holder had been fenced, whose promise was stuck in its lossy connection | That holder says so in its beats. The successor believes it only if its own log shows that the holder had resumed, and no generation lies between | Simulated: from the rest of the lease to under 0.1 s |

With all three, the worst silences of three runs of the workload were 2.03, 1.23 and 0.93 s, so **the goal is still missed.** The first run was short of processor time, and had four faults over 1 s.
In the other two the narrow link cost 1.23 and 0.19 s, the lossy one 1.04 and 0.93 s, and every other fault at most 0.91 s. No failover was needless.

Not built: counting a late beat's lateness towards the 0.3 s, since the beats after any jam would then pass for sickness. Nor a bar for load that follows the link's recent rate, which only the fleet could test.

On two cores, a new instruction still took up to 3.5 s, of which up to 2.3 s came after the VM had resumed.
`mixed-day.toml` on 11 cores had outages of 2.07, 0.96 and 1.40 s, and backlogs of 2.7, 1.5 and 3.1 s, before the last two changes. With them it had **3.87,** 1.06 and 0.95 s, and backlogs of 8.4, 5.6 and 2.2 s.
In the slowest of each three, the late VM was the one of 2 GiB. It had resumed within 0.7 s, and why its first output took so long was not traced. The run of 3.87 s got under 6 cores' time.
