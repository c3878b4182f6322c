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

Each run on f3682a0 was made once, and passed; [past-figures.md](../measurements/past-figures.md#long-runs-of-release-010) has the figures. The independent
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
[a fault in the runner](../decisions/guests/dirty-tracking.md#a-reader-that-changed-what-it-read). After that fix and the changes to the
[copy's brake](../decisions/replication/catch-up.md#a-brake-that-stopped-the-output), a reviewer who wrote none of them ran three new seeds on d938557;
[past-figures.md](../measurements/past-figures.md#long-runs-of-release-010) has those figures in place of the ones above. Its VMs are too small to reach the brake, so
the reviewer also crashed a primary during a braked pass and after one, under `keel bench`. Nothing was lost or repeated.

## After lives and suspects

### What is promised, and what checks it
| Promised in | Promise | Fault, and check |
|---|---|---|
| The five promises | As before | Every fault; the same eleven checks |
| promises.md | Any one host may crash, be emptied, get an old disk of any age back or be cloned | `rollback` (the copy may now be milliseconds old), `old_backup_as_the_primary_dies`, `old_primary_as_a_backup_is_cut_off`, both clones |
| promises.md | Back within 3 s after a reboot of every host, of a second while a first is away, or of one as another is emptied | The `reboot_*` faults and `wipe_as_another_reboots`; `resumption` |
| promises.md | A restart of a daemon makes nothing suspect | `daemons_killed_in_a_crash` |
| promises.md | One host gone as another reboots: paused, with a reason, until it returns or is declared lost | `one_gone_as_another_reboots`, `host_lost`; `output_waits`, `claims` |
| promises.md, runbook | An old or empty lease store: VMs run on, none fails over, nothing is deleted, a rebuild loses nothing | `old_store_*`, `store_restored_twice`, `one_key_deleted`, `old_record_put_back` |
| runbook | A rebuild waits for every host, is refused if needless, and may be interrupted or repeated | `needless_rebuild`, `two_rebuilds_at_once`, `interrupted_rebuild` |
| replica-protocol.md | A second daemon is refused, and an older life exits | `second_daemon`, `clone_of_a_dead_host`, `live_host_declared_lost` |
| runbook | A copy does not run until its swaps are accepted, and a drill disturbs no original | `import_twice`; `exactly_once` refuses any swap on another stream |
| guests.md | A failing program leaves the old one as it was | `restart_with_a_failing_program`; `images`, `one_past` |
| http-api.md | A client's name is its first holder's | `another_holders_name` |

Not covered here: B1 to B9's guest semantics, the bank's failed sync, deleted files under a running daemon, the upgrade, a clean stop's
evidence, and an import that is accepted and runs. Each has a test by its author.

### When a pause is right
Excusing every VM during a double fault would hide a needless pause, and reading `member_out` events would take the system's word.
So a window now binds named VMs, which the fault works out from what it did and from who the members were. With one host gone and
another rebooted in the same instant, a VM must be silent if both are members and one was its primary. Every other VM must answer
within 3 s, among them one whose primary is the third member.

Four mutations were built into the real daemon, and each was noticed by the fault aimed at it:

| Mutation | Noticed as |
|---|---|
| `suspects-are-trusted` | Two replies to one request, wrong memory, and output from a VM that had to wait |
| `old-store-unnoticed` | A rebuild that is refused for 30 s, on the sixth restore. The first five passed |
| `second-daemon-admitted` | The clone does not yield |
| `crashed-program-replaces` | The VM ends, and requests go unanswered |

### What it found
All four came from operators' mistakes, and none from the faults that the design names.

| Finding | Effect | State |
|---|---|---|
| One host's old image files under its newer log and snapshot, as a slow copy leaves them | **Confirmed data is lost.** The replica passes for current. Given the VM, it resumes from the old pages; its first checkpoint fails the good replicas' sums, and they are "repaired" from it. A busy VM is often saved by a patch that meets a stale page | Gone with the flat images, in 02a8b3f. `old_root_over_new_data` and `old_data_under_a_new_root` test the segment store for it |
| One VM's old record put back | Status said that all was well. The next crash broke the seal, and paused every VM of that host | Fixed in 754f9ac |
| A running host's record deleted | The host stayed unreachable until a restart | Fixed in 491ab7c, and for the controller's own host in e1fa55d |
| One host restored from another's backup | Its serial made the lease store look old, which stopped every failover in the cluster | Fixed in b51a7a9: the daemon refuses the disk |

Wrong guesses: a plain `cp -r` of a running host was expected to show the first. It did not, since the copy was too quick for a round
of cleaning, and a torn log is reported as damage. And a store put back to a snapshot went unnoticed for 30 s, which was right: nothing
had changed since.

### Runs
On a shared 32-core machine with a load of 30 to 80, with data on tmpfs. Each was made once.

| Commit | Run | Faults (storms among them) | Requests | Longest outage | Result |
|---|---|---|---|---|---|
| eb0db55 | The check as it was | 29 | 10,727 | 1.34 s | Passed |
| d85b2ba | 400 s, seed 5101, without old images and deleted keys, which were known to fail | 75 (14) | 38,066 | 1.41 s | Passed |
| d85b2ba | The same, seed 5102 | 80 (14) | 37,439 | 1.36 s | Passed |
| e119812 | Each kind once, on two cores each | 57 | 26,907 | 1.91 s | Passed |
| 954305e | 400 s, seed 5103, without old images | 80 (13) | 44,368 | 1.11 s | Passed |
| 954305e | The same, seed 5104 | 58 (5) | | | The check's own error, so nothing was judged |
| 200177e | Seed 5104 again, with that error mended | 88 (7) | 44,502 | 1.31 s | One stale write was not answered; every other check held |
| 92c1e62 | Each kind once | | | 1.47 s | Passed |
| 8cfe4d1 | Each kind once, with the segment store | | | 2.14 s | Passed |

That stale write went to a former member, in the instant that it deleted its replica. It changed nothing, so promise 3 held, but
`keel replica stale-write` can raise the same false alarm. The judge now requires that no stale write changes anything, and that
members also refuse it. That run was not repeated, and nobody else has checked this change to the judge.

Every long run was of the old store. Before the segment store replaced it, that (at a79ee67) passed 7 restores of only its data or only its
roots, 21 of a random stretch of its data file, and the `OldState` faults.

In seed 5104 a clone had become a member, and the next fault began before its end was noticed, on a cluster that only looked whole. Both
clone faults now serve past a lease first. An earlier start of seeds 5101 and 5102 is void: it shared its folders with a run that had not ended, and named a clone that no longer existed.

No separate machines could be started then, in six tries over 55 minutes. [Power loss](#power-loss-on-separate-machines) was tested later.

### Tests that others changed
Read as the difference from 62c6144 to 63dfe10. The tests that changed with the segment store came later, and are [reviewed below](#tests-that-changed-with-the-store-and-the-window).

| Test | Change | Verdict |
|---|---|---|
| `Fencing.ARolledBackReplicaVotesOnlyUnderANewId`, `APeerRemembersWhatARolledBackDiskHadAcknowledged` | Removed | Required: they assert the mechanism that was replaced. `Lives/OldDisk` asserts the result, for a copy of a moment ago, which is stricter |
| `Fencing.ThePrimaryDiesAsTheOnlyOtherCopyIsPutBackByASecond` | Now puts two disks back | Stricter. The old case accepted a loss, and `OldDisk` now forbids it. The halt is still asserted |
| `rollback-unnoticed.patch` | Removed with its code | Replaced by a dozen mutations of the new rule |
| `Restored` | No 7 s wait for late writes; the fake store no longer enforces the seal | Stricter: the real guard is now what is tested |
| `Restored` | A dropped VM has no record, where it had a tombstone; running hosts no longer block a rebuild | Required |
| The simulator's `may_destroy` | Needs only the other hosts' replicas intact, and no longer full protection or an old enough copy | Stricter. Rot keeps the old condition |
| The simulator's audit | A disk that was put back may vote under its old id | Required. Its earlier promises still bind it, and a member that is out no longer counts towards a commit |
| The simulator's audit | From a restore of the lease store until its rebuild, it skips three checks: the record's order, recoverability, and the deletion of a member | Only in a fault that is new. But a deletion is just what an old store provokes, and random seeds see it only if a reply is then lost; `WentBack` and `deleted-on-any-record` assert it directly |
| The fake lease store | A call that is under way at a restore is sent again, and no longer lands as it is | Slightly kinder. Late writes still land |
| `test_quorum.py`, the lone backup | Kills only h2's daemon | As strict: that is what `kill` did before. The reboot of everything is stricter |
| The etcd seal's unit test | Removed with `lease/seal.h` | Required. The seal of another cluster is checked with real etcd by `test_runbook.py` and by `old_store_*` here |
| `checks_test.cc` | Some findings are `undecided`, `unanswered` or `unsettled`, and no longer `lost` or violations | As strict: each case asserts that the run still fails |
| The bench's outage | A replica that has just rebooted is no part of a quorum while another is missing | Required |
| `test_import.py` | An import with open swaps is held, where it was refused; `accept` is added | Required, and as strict: each bad file still leaves the same swaps open |
| `test_runbook.py` | A host that slept through a restore begins a new life, where it exited | Required, and it now must take the VM |
| `test_ledger.py` | Compares only its own stream's swaps | As strict for that VM |
| `test_fencing.py`, `test_known_failures.py`, `pacing_test.cc`, `resume_test.cc` | More assertions | Stricter. The addresses follow the new layout |
| `devices_test.cc`, `loader_test.cc`, `sandbox_test.cc` | `fork` for `pipe`; a whole file for its first page; the new layout | As strict |
| `free_pages_test.cc` | Removed with its code | Required: its limit on runs was the fault. `address_space_test.cc` has the same comparison with a model |
| `inbox_test.cc` | An abandoned request has an error of its own | Required |
| `peer_network_test.cc` | Hosts need only share a version | Follows a new feature. Both ways of sharing none are asserted |
| `Yielding` in `catch_up_test.cc`, `copy_budget_test.cc`, `commit_window_test.cc` | Removed with the pacer's estimators | They tested speed, and no promise. Their successors were not compared with them |
| `BusyHost` in `convoy_test.cc` | One backup may lead the other by 22 ms, where it was 4 ms | **Looser,** by a choice made for speed. No promise rests on it, and the bound on a commit's delay is kept |

## The judge's change, checked
The change that lets a replica which is being deleted drop a stale write without answering was read by the author of the protocol, who did not write it.
It is as strict for members. A former member must still be unchanged by the write, and only its refusal is no longer required.

## Power loss on separate machines
[past-figures.md](../measurements/past-figures.md#power-loss-on-separate-machines) has the set-up. This first run was on cb3124f, with 192,427 requests and 180,008 instructions. The cluster came back whole 31 times: 10 after one host
was cut, 1 after two, 1 after the bank, 9 after all hosts with etcd, and 10 after all those with the bank. The run was made once.

| Question | Options | Chosen |
|---|---|---|
| Does a cut really drop writes? | A daemon built without syncs; or a file that each machine rewrites without syncing, on that volume and on another | The file, so that the product keeps its syncs. The copies differed at 144 of 150 boots, which is all but each machine's first |
| How to cut at a moment that lasts a millisecond? | Many cuts at random; or a watcher that freezes the daemon at that moment, before the cut | The watcher. It caught all four hosts at each of four points of the conversion, and three times a sweep between its two roots |
| Would repair hide a store that does not survive a cut? | | The judge fails on any `disk_renewed` but those of the wipes, and on any `replica_damaged` |

Freezing lets a sync that has begun finish, so it cannot show an acknowledgement that came too early. Most cuts were therefore made without it,
and four with syncs slowed to some milliseconds. The hosts could not write their event logs while their disks were full, so `generations` saw only part of that stretch.

Every check held but `resumption`. No run on one machine could have shown the first of these:

| Finding | Cause |
|---|---|
| After a reboot a 32 MiB VM was silent for 3.5 s, and at 2,000 disk operations a second for 4 to over 11 s | The page cache was cold. By reading, a page is then up to 32 scattered reads in a row. A takeover also gave up on reading the state image after 1 s, and began again |
| A store about 80% full stopped taking checkpoints, before any cut. It had not recovered two minutes after the heavy load ended, so nine VMs had two replicas | Not established. It wrote and swept nothing. Seven VMs with about 420 MiB of pages do the same to a tmpfs of 560 MiB, in 15 s |
| That store took the volume's last byte, and 2,605 writes to the event logs failed | It grows to whatever is free. An etcd member on that volume would have had no room either |

## After the segment store
Each long run was made once, on a shared 32-core machine with a load of 10 to 90, with data on tmpfs.

| Commit | Kind, seed, all for 400 s | Requests | Longest outage | Result |
|---|---|---|---|---|
| cb3124f | `Failures`, 6201 | 46,045 | 1.57 s | Passed |
| cb3124f | `OldState`, 6202 | 42,776 | 1.26 s | Passed |
| cb3124f | `Mistakes`, 6203 | 50,268 | 1.22 s | Passed |
| 90e2d4f | `Volumes`, 6204 | 37,993 | 1.30 s | Passed |
| 90e2d4f | `Mistakes`, 6206 | 42,580 | 1.68 s | Passed |
| 90e2d4f | `Failures`, 6205 | | 30 s | Failed by the check's own error |
| bd8a8ea | Seed 6205 again, with that error mended | 40,958 | 1.97 s | Passed |

That error was in the new `clean_stop_in_a_crash`. It waited for a state that `keel dev` never gives, so it cut the power before the stop had left its
evidence, and the VM was right to wait. It now waits for the daemon's exit, with the same limit. The mended fault and moves then ran for 100 s with no failure.
Nobody else has checked that change.

Once more the long runs found nothing, and the aimed faults did.

| Promise or caveat | Fault | Result on 734d147 |
|---|---|---|
| A start checks only the ends of a segment; a missing key is damage | `stretch_of_data_zeroed`, `keys_lost`, each before that host gets the VM | Held |
| Deleted files are written back, even on all hosts at once | `files_deleted_under_the_daemon`, then a cut of all | Held |
| A clean stop makes nothing suspect, and vouches only for its own disk | `clean_stop_in_a_crash`, `old_disk_after_a_clean_stop` | Held |
| A host refuses another's disk | `two_disks_swapped` | Held |
| Force is refused while a majority answers | `needless_force` | Held |
| A VM resumes once all three disks are back | A site boots without one, two or all of its volumes, which are then mounted | **Failed for two or all.** The empty folder took the host's disk id, so the real disk came back as a stranger. Only a forced recovery went on |
| An old lease store alone loses nothing | Two members are replaced while cut off, and only they reach a store restored from its files | **Failed.** Two guests answered, and the count went back from 1,296 to 640 |
| A cut-off host disturbs nobody | Its old record meets a namesake that was made after the store was emptied | **Failed.** The old record had the higher generation, so hosts preferred it. The new VM stopped, and was still silent 60 s later |

One guess was wrong. The first try at the old store passed, because the second member had been told of the first one's replacement. It knew that only in
memory, so a restart of its daemon made it forget, while its evidence kept it trusted.

### Tests that changed with the store and the window
| Test | Change | Verdict |
|---|---|---|
| `Recovery.TheLogsTailIsTornOrZeroedAtEveryOffset` | No longer tears off a frame's start | **Looser.** The store passes the old case |
| `Recovery.LaterFramesProveDamageWhenTheMarkIsLost` | The mark is old, where it was deleted | **Looser, and it hid a change.** With no mark and the newest segment's first frame damaged, acknowledged frames are cut with no report |
| `Recovery.ACrashDuringRecoveryDoesNotHideDamage` | Power cuts in place of crashes | Different. The store passes both |
| `Crash.RecoveryKeepsAllThatWasAcknowledged` | After rot, any later life may report damage or refuse a page | Required, since rot can now lie unread in a page. No page may be wrong, and lives before the rot are judged as before |
| The two `FailedSync` tests of images and copies | One test, with the failure at a random step | As strict for commits and sweeps. Only the random crash test now fails a sync during a copy |
| `AFullDiskDelaysAndRecovers`, `ZerosTakeNoRoom`, the bounds on size and on syncs | New figures | Required: a full store now votes, and zeros are logged. The test of a full store has one growing VM, and missed the store that stops when overwritten |
| Tests of write-back, lazy files, the burst gauge, holes and freeing in steps | Removed | Required: their code is gone |
| `Directory`, `Sandbox`, `Resume`, `test_disks.py`, `test_data_dir.py`, `test_alerts.py` | The new files, and a socket in place of image files | As strict |
| The simulator's `read_image` | Leaves the sums to the store | As strict, since the audit compares the bytes with its model |
| The simulator's losses | None within 8 s of a loss on a host that is no member; a namesake's record is allowed in an old store | Required by the assumption of one loss at a time, though it also waits for hosts that were not joining |
| The simulator's healing | Slowed work finishes at the heal | The same limit, from when the fault is really over. A slowed write can no longer land after the last heal |
| `Yielding`, `copy_budget_test.cc`, `commit_window_test.cc` | `Overload.AQuietVmStaysQuickWhileACopyGoesToItsSlowDisks`, `Window.*`, `CopyBudget.*` | As strict. The first asserts the neighbour's latency, where the old one asserted the copy's slowing |
| `Convoys.OnlyAmongBusyNeighboursDoesASwapGoToOneBackupFirst` | A lead of 22 ms, where it was 4 ms | **Looser,** with the product, which now feeds that backup at its 20 ms tick. The 4 ms bound on a commit is kept, and now covers replies |
| `test_restart.py`, in 1b0d4fa | Expects `env` and `http` | As strict: it still compares the whole object |
| The copy's scenarios, in 90e2d4f; `e2fsck -E no_optimize_extents` | Count copies begun, since there is one pass; no offer to shorten a valid tree | As strict |

### Can the tests of the small fixes fail?
Each fix was taken out, or the test's own condition spoilt, on 734d147.

| Fix | What was done | Result |
|---|---|---|
| Refused calls show their paths | Paths left out | `Devices.EachRefusedPathIsShownAsText` fails |
| CPU state is judged by contents | Judged by the bits alone | Two `CpuState` tests fail. They use a made-up XSAVE area, so no real Intel processor has shown it |
| A checkpoint damaged in memory ends its holder | The report ignored | Both `Lives/DamageInMemory` cases fail |
| No product of two durations | The product put back | A `static_assert` stops the build |
| The restored bank's test | Another reason for the halt | It fails |
| The frozen primary's test | The other side of the lease expected | It fails, both ways |
| Both outside readers | A file that cannot be opened | All four cases fail |
| The etcd outlet's pace | | It has its own control, `test_an_outlet_that_is_slowed_on_purpose_is_noticed` |
| The runner stops at its deadline | A lease longer by 500 ms, and by 50 ms | It fails for the first. **It passed the second,** at a load of 90: it bounds CPU time, and the guest got too little |

## Power loss after the rewrites
The store's writer, the leases, catch-up and changes of members had all changed, so the run was repeated once, on 8b8d2d7, with the same
set-up and workloads. It began with the released build's data and followed the changelog's upgrade steps. Stand-ins were on.
Later commits were not in it, among them 00ae28e in the store, and 2d0c716 and e0cdc30 in the protocol.

There were 37 cuts, 23 of them of all hosts with etcd, and four disks were wiped. 139 of 145 boots, which is all but each machine's first, found
an unsynced write dropped. Of 124,505 requests and 180,782 instructions none was lost or repeated. No disk was found damaged, and no VM ran twice.
Every check held but `resumption`.

| Cuts | Longest silence on cb3124f | On 8b8d2d7 |
|---|---|---|
| During the conversion | 1.1 s | 1.6 s |
| One host, two, or all | 3.5 s | 1.7 s |
| During a repair | 3.6 s | 2.9 s |
| All, at 2,000 disk operations a second | Over 11 s | **3.1 s** |
| On volumes of 615 MiB | 7.9 s | **55 s, and it ended only when room was freed** |

After the tenth cut of that stretch, three hosts said that their disks were full, and all 11 VMs waited at "fencing a majority of replicas".
One of those hosts had about 450 MiB of replicas. It wrote 188 KB in that life and then nothing, though a full store is meant to vote.
Given room, every VM ran within seconds, with nothing lost. The cause is not established. By reading, `Sweeper::may_take_segment` refuses even
a vote once the room is down to what is kept for sweeps, and no sweep cleans unless it is sure to gain.
Stand-ins were also recruited onto those hosts, whose `capacity.disk_mib` was 8,192, far above the room that they had.

`TightStore` then reproduced it on a fake disk. Votes had one spare segment, which could not be freed while the log ended in it, and the log could not
leave it without another. They may now use all but what one sweep needs. That has not been run on real machines.

### Tests that changed since cb3124f
| Test | Change | Verdict |
|---|---|---|
| `TwoOutlets.AfterAPowerCutOnlyTheOutletsInUseMustAgree` | A wait, until a fix should land | **Looser, and it hid a fault.** The fix had not landed, and the old test failed on b591995. e0cdc30 has the fix and the old test |
| End-to-end fixtures, the independent check and the `Disaster` scenarios | Stand-ins are off | The same assertions, but **no longer of the default settings**. The check has `--stand-ins` |
| `test_the_daemon_alone_is_killed` | Compares the last moment at which the runner was seen alive, where it took the first at which it was seen dead | Slightly looser: it misses an overlap shorter than one sample. The old one could fail a correct takeover |
| `VmAudit::guest_resumed` | Checks the next swap for each outlet that the resuming host names | Slightly looser: an outlet left out is not checked there |
| `Slack.WhatBuiltUpDuringAStallIsPaidBackGradually` | An eighth, where it was a half | As exact, of a gentler rule |
| `Pulse.HostsThatStallTogetherDoNotSuspectEachOther` | The backups stall for 150 ms, where it was 190 ms | Shorter, but it hides nothing: the old timing passes on b591995 |
| `VmAudit::add_cut` | Allows a checkpoint with no epoch, of a VM that never had a holder | Required. Any epoch still fails |
| The simulator's victims, the copy's scenarios, `e2fsck`, `net_test`, `WentBack`, `DamageInMemory`, `SwapsLeftAtAnOutlet…`, `test_restart.py`, `stop_cleanly` | | As strict, by reading |

### With stand-ins, and a slow link
With `--stand-ins`, three kinds passed (seed 7301, 150 s each). `Failures` stopped at the forced recovery, which Keel refused because a majority answered;
the script assumes three hosts. Without that fault it passed (seed 7302).

`slow_link` once left a VM silent for 3.07 s. Its guest was changing 64 bytes in each of 5,000 pages. The least window allowed 32 dirty pages an epoch, whatever
they came to, so 440 KB took 156 epochs at four a round trip. An epoch now takes more pages if the last one's were sparse. The worst silences of eight runs of
`--fault slow_link --fault-seconds 40` were 1.2 to 3.1 s before, seven of them over 2.4 s, and 0.4 to 2.2 s after.

## Details that the manual leaves out

Five more checks work in the same way. test_service.py breaks the restarts and rollouts of an ordinary Python service,
and compares its replies and ledger with the bank. In test_payments.py, plain HTTP clients pay through the gateway
to two HTTPS banks, of which only one has idempotency keys. The banks' own tables must have each payment once, and may lack only those that `keel vm calls` lists as in doubt.
In test_transfers.py, Go and Python services make transfers of two legs, and retry with keys, while they are restarted and crash.
Their banks stand behind proxies that give 5xx after paying. Each leg must be paid once, and booked or listed.
In test_cycles.py, three VMs whose places are all held call each other in cycles, for responses of up to 1 MB. Gateways die on crowds of those,
and the VMs are cut from each other. Every VM must go on while the gateway is dead, each call must run once, and each answer must be whole.
In test_tcp_bank.py, clients pay a bank without keys over plain TCP, by tunnels and by a VM's address. No connection may break,
and the bank must read each order once, from the run that the client and the guest's disk saw.
