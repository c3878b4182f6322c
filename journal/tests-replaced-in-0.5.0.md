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

Three run hosts of 0.2.0 beside new ones, and [end with those](rolling-upgrades-start-from-0.4.0.md): `old-host-runs-a-half-switched-root`, `old-host-runs-the-files-of-a-failed-release` and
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
- Three loads of dear requests that a service survived by default in 0.4.0 now declare [a concurrency](concurrency-is-a-number.md). With the default it can crash, and a request that was paid can end as abandoned.
- A restart that used to wait for a retry or a computation may now be refused, and one that ends a program with outcomes owed [holds its successor](the-owed-list.md).
- Four of the payer's manners book a swap as they read its outcome, because the promise is delivery.
- A service with the kernel of 0.2.0 keeps its wrong 200 until it is restarted. The test is that the level cannot be raised before.

The test of every fault against an etcd outlet timed out beside other tests on a crowded machine, and now has cores of its own. Its limits, load and seed are unchanged.
