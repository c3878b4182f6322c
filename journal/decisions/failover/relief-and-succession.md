# A spare relieves a takeover, and one table of reasons to leave

Five silences remained that one sick host and at most one crash could cause. Four are closed, and their scenarios are no longer expected to fail.

## A backup that has just slowed
A backup's disk slowed to 0.5 MiB/s, and 0.3 s later the primary died. The takeover needed that disk to take 11 MB, and the VM was silent for 25 s, beside two idle spares.

The takeover now fills a spare too, and changes the members once that is whole. Raft forbids a change before the leader has committed in its own term, since two leaders' changes could otherwise both stand.
Here the lease store orders all changes, so it is enough that a majority of the new members hold the adopted log, and that the old leases have ended.
What remained was the proposal, which a majority of the old members must store in case the lease store goes back. That majority includes the slow disk.

| Option | Simulated outage | Why not, or why |
|---|---|---|
| Propose once the spare has promised | 9.6 s | The proposal waited behind the backlog |
| Send a draft with the first fences, which a replica ignores if it has an earlier proposal | 9.6 s | It helps only if the promise is late too, and needed a new rule in every replica. Built, and removed |
| Call a spare at once whenever a backup lacks much | Not tried | Every heavy writer's failover would start a copy |
| Send the backlog a little at a time | Not tried | One checkpoint of 1 MiB is 2 s there |
| A warning ahead of the backlog (in use) | 1.5 s, of which the lease is 1 s | It is a proposal in which all but the claimant leave, so replicas and later takeovers need no new rule |

The warning has a cost. If the claimant dies before it resumes, the first primary and the backup cannot go on without it. That takes two failed hosts and a third that is behind.

## The others
| Silence | Cause | Fix |
|---|---|---|
| A claimant's reads hang | It gave up after 8 s, and might win again | After 1 s it invites the other backup. The first version also left disks that were merely slow, so now the writes must have been prompt |
| One backup is over 700 ms away | Answers and grants counted for 700 ms from the question, so none was ever fresh. Fixing the watchdog alone was not enough, as the backup had been marked out and never counted again | They count from their arrival, if a lease could span the round trip. The failover comes, but takes five such round trips |
| A primary's own VMs fill its link | Its soundings take turns with 16 logs, and the idle backups' with none | The backups' time is multiplied by the holder's turns. Comparing bytes delivered was rejected: on the fullest links no checkpoint arrives within the time allowed |
| The network is suddenly slow for all | From a round trip of 1 s, the holder stopped renewing, as its answers were overdue. When the jam cleared, the backups' answers came before its next heartbeat | A backup to which both others answer as late does not claim, nor for 400 ms after. `SuddenCongestion` tries round trips of up to 4 s |

## One account
Seven functions each chose an heir from the peers' raw answers, with four timers of their own. `health.cc` now gathers one account, and `succession.cc`, which has no clock or I/O, has a table of complaints and one `choose_heir`.
The election among backups after a crash still has its own order of merit, since no holder is left to judge.

## Still open
**A backup dies, and the primary dies while the stand-in is being filled.** One whole disk is left, and output must rest on two. A VM of 600 MiB on links of 1 Gbit/s needs 5 s for that, whatever the protocol does.
The ways round it are to commit beside half a copy, which [was rejected](../replication/stand-ins.md), or to keep a fourth copy of every VM. The same bound holds for relief, and for a slow backup with no spare.
