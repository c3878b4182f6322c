# Tests and cases that 0.5.0 replaced

## The problem
Release 0.5.0 changed contracts on which tests relied, and a replacement that is written with its fix can prove less than the test before it. So a model that had written none
of the changes read every change to a test since 0.4.0, and ran the cases that guard earlier losses. The check is model-made. No person has repeated it.

## The cases
A case is a script, kept outside this repository, that showed one bug of an earlier release. Of the 117 that were run, 107 are right as they stand, among them `file-behind-a-link`,
`client-clock-was-ahead` and `journal-forgets-by-wrong-clock`. Six of those first failed because `lease-store rebuild` was broken, and passed once that was mended.

Five rely on a contract that has changed. Each is right in a copy that has only the new step.

| Case | New step | Test that takes its place |
|---|---|---|
| `late-forget-lets-a-payment-run-twice` | After a forget, the client goes on with number 2 | `test_calls.py`: `test_a_change_does_not_undo_later_ones_when_its_caller_is_cut_off_too`, `test_a_command_outlasts_the_host_that_was_cut_off_with_it` |
| `paid-request-gets-404-after-a-restore` | Requests give `Keel-Vm-Id`, since the name was used before | `test_old_lease_store.py`: `test_a_paid_request_gets_no_404_when_the_store_goes_back_to_its_namesakes_tombstone` |
| `second-copy-runs-without-acceptance drill` | The drill is accepted with `--beside-original` | `test_import_repeats.py`: `test_a_copy_of_a_copy_is_held_if_another_of_its_line_may_have_run[the original]` |
| `swap-is-dropped-when-its-caller-leaves` | The bank returns while write 1,025 waits | `test_hasty_service.py`: `test_a_write_waits_for_room_and_is_then_made_once` |
| `old-file-cannot-take-back-a-hung-rollout` | `keel apply --abort` comes before the old file | `test_rollouts.py`: `test_an_abort_takes_back_an_interrupted_rollout_that_hangs` |

Three run hosts of 0.2.0 beside new ones, and [end with those](../decisions/foundations/rolling-upgrades-start-from-0.4.0.md): `old-host-runs-a-half-switched-root`, `old-host-runs-the-files-of-a-failed-release` and
`level-5-export-is-imported-at-level-4`. The last one's hazard exists between levels 6 and 7 too, and `upgrade/test_waits_for_level.py` has that.

The set-ups of `queued-command-runs-after-later-ones` and `two-applies-leave-the-bad-release` already failed on 0.4.0, and still do.

## Replacements that were too weak at first
| Weakness | Now |
|---|---|
| The hasty services' restart accepted a successor that ran and one that was held, so a kernel that left everything owed would pass | Each kind names what it is left owing, but for five whose outcome races with their exit |
| A count of 8,000 swaps had become "at least 1,024" | 8,000, where the grace is long enough |
| The clerks excused any abandoned request | Only around a crash |
| The ledger was read as a set, which hides a payment that is booked twice | Its lines must differ, where a guest books once |
| No test had a job that is stopped in its grace | `test_a_job_that_is_stopped_in_its_grace_and_taken_back_runs_once` |
| Every test of very dear requests declared a concurrency | `test_a_service_that_dear_requests_end_accounts_for_every_request_and_swap` has the default |
| The export during a takeover was taken off the default stand-ins after it failed with them | It runs both ways |
| A Go call whose timeout falls into a stop was expected to fail sometimes, so its test could not fail | The mark was removed. The test then failed in 1 run of 26, with a swap that was neither booked nor owed. A bound on the wall clock had run out on a busy host. It now counts processor time, and 16 runs of 16 passed |

## What is less strict, by design
- Two disks that go back unseen, a release that no request has tried, and hosts that cannot hear of a revocation are stated conditions. Their tests check what Keel says or still prevents.
- Three loads of dear requests that a service survived by default in 0.4.0 now declare [a concurrency](../decisions/guests/concurrency-is-a-number.md). With the default it can crash, and a request that was paid can end as abandoned.
- A restart that used to wait for a retry or a computation may now be refused, and one that ends a program with outcomes owed [holds its successor](../decisions/releases/the-owed-list.md).
- Four of the payer's manners book a swap as they read its outcome, because the promise is delivery.
- A service with the kernel of 0.2.0 keeps its wrong 200 until it is restarted. The test is that the level cannot be raised before.

The test of every fault against an etcd outlet timed out beside other tests on a crowded machine, and now has cores of its own. Its limits, load and seed are unchanged.

## A second check, of later changes
A model that had written none of them read the changes to old tests from 3c82d77 to cb0afc5. It ran nothing, and no person has repeated the check. No test file was deleted.

| Weaker at first | What then passed | What was done about it |
|---|---|---|
| `test_a_frozen_primary_changes_nothing_when_it_wakes`. The old test was wrong: a primary must pass a claim that a backup gave up | A primary that hands over to itself for any reason | Excuse it only if a backup logged `claim_lost` with "the holder was heard again", the hand-over says "a claim that no host followed up", and h1 ends as primary, one generation after that claim |
| `CallStorm.PlannedMovesLeaveNoneInDoubt`. Its first fault was wrong, since it ended in a crash that waited for nothing | A daemon that leaves calls in doubt after SIGTERM. No host stops any more | In half of the drains call `leave()`, wait as the daemon does, and then `stop()`, crash and start the host. In the others crash it once `ok_to_stop` agrees. Keep the seeds and assertions |
| Tests that run together keep their files in RAM | A fault that needs a sync to take time, or a real file system's direct writes and holes. This changed the timing of fault tests after failures | Require `scripts/test --in-turn` to pass before a release |
| `Pacing.BurstBecomesSmallEpochsAndWaitsForThePace`. The overdraft is by design | 1,200 KiB in any epoch that takes an input, since the margin was multiplied too | Allow one such epoch, of 300 + 3 × 256 KiB at most |
| `NeverRunsANumberAgainEvenAfterItsClientIsRemoved` runs only in the journal | In pages: the first owner's repeat after a removal, a second removal that succeeds, and a removal with a request open | Run it in pages too, with 1,024 more requests |
| The simulator's keyed requests, which replace half of the plain ones in every third seed | Any `too_old` | Excuse only the one whose reason is `kOnlyTry` |
| `WindowTest.KeepsALinksQueueShortAndForgetsAFastOneBeforeTheNextBurst` | A forgotten window of any size below twice the first | Also require at least `kFirstWindow` |

| As strict | Why |
|---|---|
| `CatchUp.AReplicaThatMissedAFewPagesCopiesOnlyThose`, from 4 pages to 5 | The limit is the count of pages that one request changes, and the reply now has its own. It gains no margin |
| `NotAdopted.IsRebuiltByCopy` | The set-up now ensures what it had assumed. No assertion changed |
| The other tests of the inbox | They keep their limits in the journal and also run in pages, whose larger bounds are by design. Two check more |
| The other tests of windows, slack and shared paths | They pin the new aims. Two limits are tighter |
| The event loop's tests | Helping is gone, and each of its properties is checked of a leader |
| Images, roots and the comparison with Linux | Scripts and users that were refused now run, and the tests check that. The line on a crashed process is Keel's own |
| The API, calls, imports, upgrades, languages, the runbook and three mutations | They follow new routes, formats and moved code, or add steps |
| Six scenarios and one case of a reused name | They were expected to fail, and must now pass unchanged |

## CPython's bounds on epoll
`test_cpythons_tests_pass_through_moves` failed once because an `epoll_wait` with events ready took over 10 ms. A move, or a wait for a commit, may take longer than that, and smaller epochs probably make such a wait likelier.
The moving VM now checks all of those tests' results without their clock. `test_epoll_keeps_its_bounds_on_time_in_a_vm_that_stays` runs them with their bounds unchanged.
Another model found that not quite as strict: a call that is slow only during or after a move now passes. It found the other mended tests as strict, except that
`Pacing.BurstBecomesSmallEpochsAndWaitsForThePace` does not require its one large epoch to be the one with the input.
A bound of 10 ms is a timed test even in a VM that stays, so `test_epoll_does_not_wait_when_it_has_events` replaced that one. It allows half of the call's timeout of 1 s,
which still catches a call that waits, and no longer one that is only slow.

## From 57e160d to d0e42f75
A model that had written none of them read the changes to old tests, and to new fault tests after their first runs. It ran nothing.

**As strict, or stricter.**
- `VmCallStorm` allows 409 only to a program's own key whose payment got 201, as docs/guide/calls.md says. The callee still fails on a second run.
- The call book's test has the same assertions, for outlets with keys. Another test has the rule without keys.
- The audit's exceptions cover only new things: answers to questions, a service's rehearsal, and a root's first checkpoint.
- The tests of windows and write sizes follow new aims, with bounds on both sides. The store's crash test keeps format 3 as a variant.
- `wait_until_it_passes` and the span of a payment's fault are stricter. The wait for `outgrown` keeps its assertion. Both moved mutations make the same fault.

**Not as strict.**

| Change | What now escapes | What would mend it |
|---|---|---|
| The test of copies makes both moves before both failovers, where they alternated | A move just after a failover, with copies under way | Alternate them, and repeat a move that is refused |
| Stand-ins are on in `test_a_host_that_returns_within_the_grace_period_keeps_its_replicas` and `test_a_backup_freezes_with_its_sockets_open` | A returned replica that never catches up, and a stall that a frozen member causes after its first second | Mark both `no_stand_ins` |
| The `kept` case of the damaged frame compares only checkpoint numbers. `lost` has the old assertion | A frame that is mended with wrong bytes, which only unit tests would see | Bring h1 and h3 back, and compare the replicas |
| The store's unit tests run on format 4 | A fault of format 3 alone, which a cluster has until its level rises, under files of mixed ages | Run `MixedAges` at `kLevelOfReleases` too |
| A viewer's metrics are checked for one series, and no longer for all | Series that only an operator gets | Require the keys of `exact` too |
| Every seventh seed of the simulator has two VMs that call, one bank and no restart policy | Whatever those seeds' old schedules showed. The other seeds still have the old workload | Give calls a range of seeds of their own |
| The bench sends only its oldest request round a silent primary, and ends a crashed group's processes from 1.5 s later | A failover that is slow when every request opens a connection. Outages before and after are not comparable | Keep the old client as an option, and say so beside the figures |
| epoll's calls may take 0.5 s, where they had 10 ms | A call that has events, and yet takes 10 to 500 ms | Also require the best of 20 such calls to take under 10 ms |

The first two and the viewer's metrics were mended in those ways. The others were not.

On ba0bdc3a, 105 of 118 cases were right. Ten of the others are listed above. `one-restart-runs-the-new-program-twice`, `root-restart-is-refused-although-it-ran` and
`rebuild-lets-a-refused-old-host-back-in` fail in their set-up, which runs hosts of 0.2.0.
