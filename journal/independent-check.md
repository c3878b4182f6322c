# A second opinion on the promises

## The problem
The simulator and `keel bench` were written with the system, and share its idea of what is right. The check in
`tests/independent` was written from the documents, and uses only the API, the `keel` command, the bank's audit log,
the hosts' event logs and `/proc`.

## Choices
| Question | Options | Chosen |
|---|---|---|
| Who knows what memory should hold? | The guest verifies itself, as the load guest does; or it only reports what it finds | It reports. A guest that goes back to a consistent past passes its own checks, and a model built from clients' replies does not go back with it |
| How to see two guests at once? | Hosts' events; runners' CPU time; a counter in the guest's memory | The counter. Events are the system's own word, and a runner whose lease has ended can still use CPU |
| How to see an early release? | Only by the loss that follows a crash; or also by stalling every majority and listening | Both. Killing a process leaves its unsynced writes, so only the second can catch a missing sync |

## Can it fail?
Each check has forged records that it must notice. That proves the judge and not the faults, so the one-minute run
(seed 1, before its guest had bursts) was also tried on daemons built with twelve
of the simulator's mutations.

| Mutation | Noticed by |
|---|---|
| `release-before-commit`, `commit-on-one-replica` | `one_past`: the VM halts after a partition |
| `acknowledge-before-sync` | `output_waits` |
| `send-without-opening` | `exactly_once`, after change 1 |
| `resume-before-applying` | `one_past` and `images` in one run; a stuck VM in two others |
| `apply-uncommitted` | A daemon ends by itself |
| `adopt-stalest-log` | `resumption`, after change 2 |
| `wiped-replica-votes`, `rollback-unnoticed` | `one_past`: the VM halts, after change 2 |
| `skip-generation-check` | `generations` |
| `reckless-holder` | `one_guest` |
| `skip-lease-wait` | Not noticed. A claim normally comes only after the old lease has ended; the simulator stages the late claims that need the wait |

The first version passed at once on the real daemon, and then on five of these too. Two guesses were wrong:

1. That steady traffic keeps a swap in flight. The bank answers in a fraction of a millisecond, so at 100 requests a
   second a crash almost never found one. The bank now takes 20 ms, and loses 1% of its answers.
2. That single faults test the choice of log. Both backups are then current, and any choice is right. Three faults
   now leave a backup behind first, and two of them also spoil the other backup's disk.

## What it found
No run on the real daemon broke a promise. The last two were of b3de72b, for 250 s each on a shared 32-core machine:

| Seed | Data on | Faults (storms among them) | Requests | Tries | Longest outage |
|---|---|---|---|---|---|
| 13 | ext4 | 71 (12) | 26,929 | 61,789 | 1.46 s |
| 14 | tmpfs | 65 (11) | 26,870 | 61,459 | 1.41 s |

Reading the code against the documents found what the run could not, because its clients always try again. All are
fixed:

| Finding | Cause |
|---|---|
| With 400 ms of delay and a VM being started, 16 of 40 requests, each sent once, got 503 "nothing was done" and were then applied | A host repeats a forwarded request after 500 ms. The first copy was refused and the second ran |
| `keel vm send` could exit with "nothing was done" after an earlier attempt had reached the guest | It reported its last attempt's answer |
| `--number 010` meant 8, and a number past 2^64 − 1 meant 2^64 − 1 | The option parser's own conversions |
| On a quiet host each reply waited for the 20 ms tick, where it had taken 1.2 ms | A reply followed its own swap within 2 ms, so the convoy took the host for busy, and it had no timer. The benchmark times only to the bank |

## After moves, convoys and recovery
The check gained four faults: a crash with every VM busy on one host, so that convoys form; an export under load and
its import; a restore of the lease store; and a forced recovery. Nothing broke one of the five promises. These runs
followed the fixes below, for 250 s each on tmpfs:

| Seed | Faults (storms among them) | Requests | Exports | Longest outage |
|---|---|---|---|---|
| 301 | 69 (9) | 26,106 | 4 | 1.26 s |
| 305 | 69 (10) | 32,222 | 10 | 1.35 s |
| 306 | 60 (10) | 28,040 | 2 | 1.04 s |
| 402, with only the new faults, moves and storms | 37 (17) | 23,304 | 4 | 1.07 s |

| Finding | Found by | Cause |
|---|---|---|
| An export during a takeover succeeded without replies that clients had been given | Reading; then 3 tries of 3 | A new holder reports commit 0 until it has adopted a log, so there was nothing to wait for |
| A move to a healthy host was refused as "does not answer". The same loss could offer a needless forced recovery | Seed 301 | A survey asked once, and the answer went down an idle connection from before the asker's restart |
| The runbook said that a surviving primary loses nothing | Reading; then a scenario | Two backups commit without the primary's disk, so one that crashed can lack a commit |
| One guest seemed to run for 220 s beside its successors | Seed 402 | The check's own fault. Process ids wrapped at 32,768, so it now names a runner by its start time too |

One guess was wrong: that emptying both backups calls for force. A primary that runs on refills them in 0.1 s, which
is safe because its swap of the members shows that nobody else has claimed the VM.

The simulator's capped link had been changed to keep each flow in order. The scenarios and 10,000 seeds also pass
with the old link, so that change hides no failure. Ranged write-back rests on `msync` of a mapping that is never
touched; on ext4, `cachestat` showed the range clean afterwards and the rest of the file still dirty.

## After the last fixes
The promises' text had not changed since 56505de, so the check needed no new rule. Reading the changes up to f3682a0
found nothing that breaks one:

| Change | Risk | Why it holds |
|---|---|---|
| The outlet runs on the API's thread | A swap sent late, after the lease; a slow request holding up output | The token fences a late swap. The API's file work is on another thread |
| Digests and exports are answered when the disk fails | A second answer, through a freed list entry | Every other answer comes through `Disk`, which calls nothing back after a failure |
| The pacer's reserve, the commit window, the burst gauge | A backup further behind at a failover | They change when work is done, and not what a commit needs. The reserve is 8 MiB |
| The controller gives up a joining host whose disk is full | Fewer members | It takes the path that a host that is away already took |
| The bench keeps a host's converted times in order | A hidden step back in generations | Times now follow the log's own order, which is the true one |

Each run on f3682a0 was made once, and passed; [testing.md](../docs/testing.md#long-runs) has the figures. The independent
check's 488 faults included 79 storms, and it judged 40 exports. The chaos runs had 1,874 failovers, and these outages
over 3 s:

| Seed, time | VMs | Outage | One replica was | The majority needed | Where the time went |
|---|---|---|---|---|---|
| 7201, 491 s | 1 | 3.3 s | Wiped, and being refilled | The primary's slowed disk, and a backup on a slowed link | Commits. There was no failover |
| 7202, 195 s | 5 | 3.5 to 4.3 s | Cut off, just after every host had crashed | A slowed disk | Up to 2.4 s until the last restarts and their assumed leases, 0.7 s to fence and settle, 1.2 s until the first swap |
| 7202, 397 s | 1 | 4.2 s | The paused primary | A slowed disk | 1.0 s to detect, 1.3 s to fence, 1.9 s to settle. It resumed 6 ms after the disk recovered |
| 7203, 469 s | 3 | 4.7 to 6.5 s | Cut off, then wiped | A disk that synced nothing for 5.8 s | Waiting for that disk. All three were back within 30 ms of its recovery |

The bench counts a host with a stalled disk towards a majority, so it lists these, though no two replicas could sync
in time.

Seed 7201 also had three needless failovers, on two occasions. A hand-over went to a host with a slowed disk: once in a
drain, 0.3 s after that replica had been reported slow, and once from a primary to itself. The claimant's own promise
took over a second, so it gave up, and a second later another host claimed. That cost 2.4 s and 2.1 s, within
promise 5. A drain that passed over slow replicas might have avoided the first.

## Its first finding on the real daemon
The one-minute run then failed once, and was right: its own reading of the guest's counter had exposed
[a fault in the runner](dirty-tracking.md#a-reader-that-changed-what-it-read). After that fix and the changes to the
[copy's brake](catch-up.md#a-brake-that-stopped-the-output), a reviewer who wrote none of them ran three new seeds on d938557;
[testing.md](../docs/testing.md#long-runs) has those figures in place of the ones above. Its VMs are too small to reach the brake, so
the reviewer also crashed a primary during a braked pass and after one, under `keel bench`. Nothing was lost or repeated.
