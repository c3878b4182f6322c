# Tests that were replaced in 0.7.0

## Ending a program that has paid
Up to 0.6.0 Keel guessed whether a program had finished its transfers. Now [its release declares that](../../docs/guide/ending.md), and anything else is refused.
On a prototype of that rule, about half of the tests nearest to it failed. They were sorted in three ways:

- One that only happens to end a program got a declaration in its set-up, and kept its checks. The declaration had to be true of the guest. The harness has no default,
  since that would hide refusals.
- One that expected a background payer's plain restart to pass now expects the refusal. It has a declared twin that must pass with the same books, or refusing everything would pass too.
- One that pinned a guess was merged into a test of the rule that runs the same kind of program.

Some tests declare what is false on purpose, and say so. They show what Keel can still see for itself: an unread outcome, or a payment outside any request.

Five guests had no true declaration, so they learnt to finish at `SIGTERM`: cashier.go and ponderer.go with `$FINISHES`, sweeper.go, and the graceful clerks, which had finished only
their timers' payments. The Java clerk also had to exit with 0, where a JVM gives 143.

| Was | Is | Why it is as strict |
|---|---|---|
| `check_books` of test_owed_swaps.py let eight swaps be neither booked nor owed, if they were listed as `read` | No such allowance. If an ended program is owed any swap, the list must account for exactly all | Stricter |
| `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books`: held only if something was unread | `..._is_ended_only_when_told`: refused, and always held when forced. The graceful manner also passes a plain restart, as `on-exit`, with full books and an empty list | The same books. The graceful one no longer needs forcing |
| `test_one_that_ignores_sigterm_is_killed_with_true_books`, `test_a_slow_bank_does_not_prolong_the_grace_for_ever`: the ledger had every swap, because swaps were held back before a kill | The owed list has every swap | Swaps are no longer held back, since that could split a transfer. Nothing may be missing from the list |
| `test_a_service_that_exits_with_calls_in_flight_holds_its_successor`: forced | A plain restart, under a false `on-exit` | The same hold, in the harder case |
| `test_a_service_that_is_owed_an_outcome_is_ended_only_when_told` | Refused undeclared, and again under a false `between-requests` | One more refusal |
| `test_a_program_with_the_devices_that_always_has_a_swap_open_is_restarted` checked nothing but the exit code | Refused; held when forced, with an exact count. Its twins are `test_a_restart_under_load_fails_no_request` and the program that swaps at `SIGTERM` | It used to pass the restart that debits twice |
| `test_the_grace_stands_still_for_it`, and the other tests of a grace that stood still | `test_a_program_that_waits_for_it_outlasts_its_grace`, with the same silences: `on-exit` passes, and undeclared is held | Both must have booked everything |
| `test_an_unanswered_poll_does_not_stop_the_grace`, which was expected to fail | It passes, declared | The same check |
| `test_no_delete_prune_or_restart_drops_it_and_the_status_names_it` ended with a plain delete | In the background, that needs an acknowledgement. For a request, declared, it does not | Each guard is tried both ways |
| test_quiet_moments.py: an outcome that was read and never booked "holds nothing up", and a successor's repeat of it was expected to fail | `test_an_outcome_that_was_read_and_never_booked_holds_the_next_program` in test_background_payers.py, for a restart, a kill and a crash | The successor would pay again, and must not begin |
| Its tests of reads between two payments, test_slow_reads.py and test_open_error_pages.py | `test_reads_between_two_payments_are_no_moment_to_end_a_service`: silent reads, polls of 0, 0.2 and 1 s, 408, 504, and error pages of 12,000 bytes | Restart and delete are refused for each, and the declared twin must make the credit. Dropped are four ways to prime the guess: earlier slow reads, another client's read, a read beside the debit, and a client's timeout. Nothing looks at reads now |
| Its tests of polls beside or after a booked payment, and of a write before a background call; the test of news in test_slow_reads.py | The last two tests of test_background_payers.py, and `..._needs_an_operators_word` | The same books once declared, and a refusal before. Polls of 0.2 s, which were expected to fail, pass |
| `test_a_worker_that_has_finished_its_transfer_is_deleted` waited for Keel to guess so | It is kept until an acknowledgement. A declared twin is deleted with none | The same payments |
| `test_a_service_is_kept_while_a_request_pauses_between_its_swaps` deleted it after `vm abandon` | It is still kept then | The handler runs on |
| test_plain_restarts.py: no option | Restart and rollout are refused under load, and then pass under each declaration | The same books |
| test_clerks.py forced all but the last restart, and accepted a hold whenever something was owed | Graceful clerks get plain restarts, and may not be held. Abrupt ones must be refused, and then held | Each outcome is now prescribed |
| `test_a_call_whose_timeout_falls_into_a_stop_is_owed_until_its_retry`: the restart waited for the retry | It is refused, and passes after the retry and an acknowledgement | The same ledger. Its `on-exit` twin is in test_stopped_restarts.py |
| test_stopped_restarts.py: a restart waited for a service that computes or retries | Refused undeclared, and waited for as `on-exit`, even while stopped | The same ledgers |
| `test_a_swap_that_is_posted_at_sigterm_is_booked_or_owed` named what each of 14 ways to wait left owed | All 14 are refused, and when forced must list every swap. As `on-exit`, each must have booked all or be held, and seven must be held. One reads its outcome and never books it, so that swap need only be listed | That one lost its hold: it needs a false declaration that nothing shows |
| upgrade/test_old_reads.py | Refused undeclared, and waited for as `on-exit` | It now checks the credit of a restart in mid-transfer |
| `test_an_old_kernels_silence_is_not_taken_for_nothing_owed` let one acknowledgement excuse later swaps | Refused, and held when forced | Stricter |
| A copy whose original had an open swap was restarted with `--kill` (test_import.py) | It is held until an acknowledgement | Stricter |
| `test_calls_for_the_primary_follow_a_vm_that_keeps_moving` paid at each start | It also acknowledges that | One more call that must follow the VM |
| The independent check of transfers accepted a payment that was listed only as `read` | It does not. New checks demand that every payment of a transfer that was cut off is owed, booked or not, and that a plain restart succeeds. Each has its forgery | Stricter |
| `test_a_stopped_job_whose_rollout_is_taken_back_runs_once` relied on a job being known by its content, also under another file name | The runs have names. The rollout is refused, begun with `--kill`, and aborted | The same count of payments |

A second reader (a model) found five of these weaker than they had been: a judge that would have passed if every restart was refused, a rollout that was no longer begun, eight
ways to wait that were not run as `on-exit`, a stopped payer's list, and no test of straying without a port. All five are mended above.

The last of them showed a limit. A guest that answers and pays within one checkpoint's time counts as having paid for that request, so Keel does not see that its `between-requests` is false.

### Testers' scripts that the rule refuses
Twelve of 147 scripts for fixed bugs end a payer that they never declare, so they now stop at a refusal. A copy of each was right with one true declaration added, or a run's name.

| The script | Needed | The project's test |
|---|---|---|
| A VM is restored with a suffix, pays, and is deleted and pruned. A third cluster's bulk restore must leave its original out | `between-requests` | `test_a_bulk_restore_leaves_out_an_original_whose_renamed_copy_was_pruned`, new |
| A restore from before a payer's first HTTPS outlet must be held | `between-requests` | `test_a_restore_from_before_the_first_outlet_for_calls_is_held`, new |
| A host's clock is an hour fast as a VM is first backed up. Its name must later mean its namesake | `between-requests` | `test_a_name_does_not_mean_a_deleted_vm_that_was_created_beside_a_fast_clock`, new |
| A restore must not start a damaged VM that was once restored | `between-requests` | `test_a_restore_never_touches_an_earlier_copy_that_has_run` |
| A name passes to another VM while the bucket is down | `between-requests` | `test_a_name_that_passed_on_in_an_outage_never_means_its_deleted_vm` |
| `vm send` repeats a number in a namesake | `between-requests` | `test_a_chosen_number_runs_in_a_namesake_only_if_the_command_names_it` |
| A slow clock dates a deletion, and must free no hostname | `between-requests` | `test_a_deletion_that_a_wrong_clock_has_dated_frees_no_hostname` |
| A call in doubt must not show a replaced secret | `between-requests` | `test_a_call_in_doubt_does_not_show_a_replaced_secret` |
| A service pays at `SIGTERM`, and allows itself a second | `on-exit` | `test_closing_swaps_are_not_held_back` |
| A repeated restart and a failover must skip no hold | `on-exit` | `test_a_repeated_restart_and_a_failover_skip_no_hold` |
| A retried rollout must not bring back a batch that was also copied in | `on-exit` | `Release.ABatchThatWasAlsoCopiedInDoesNotComeAgain` |
| After `--back`, an unchanged file must not run its job again | `run` | `test_an_earlier_job_runs_again_only_under_a_new_name` |

Four more pass only because a restart or an apply is refused, so each needs a twin that succeeds:

| The script | Its twin |
|---|---|
| Restarts of a service that makes transfers in the background | `test_one_that_finishes_its_transfer_at_sigterm_is_restarted` |
| Restarts of a service that repeats its calls after short timeouts | `test_a_service_with_retries_and_health_checks` |
| Another operator's umask must not run a job again | `test_modes_folders_and_caches_run_no_job_again` |
| An apply after an upgrade must not bring back a paid batch | `test_a_batch_that_a_listing_has_forgotten_comes_again_only_if_it_is_named` |

Two let a count on the owed list stand for any dropped response. `test_a_service_that_always_has_a_swap_open_is_ended_only_when_told` also demands the hold, and an exact count.

## Hosts older than 0.6.0
Hosts now upgrade one at a time only from level 8, and [CI builds only 0.6.0](../decisions/operations/old-hosts.md). Each test of tests/upgrade that was about data has a *twin*.
The part that ran the release became a past, whose folders are stored. The rest runs as before, under the same name unless it is listed here. These hold for all twins:

- The upgrade is a crash of every server, and no longer of the hosts alone. So this build also opens the old bank's log.
- The cluster is at level 8 at once, so assertions that something waits for level 7 or 8 have ended.
- `tests/guests/veteran.c` stands in for the Go services that an old release had started, and answers as they did.

| Was | Is | Why it is as strict about the data |
|---|---|---|
| test_upgrade.py: `bulk` wrote 16,384 whole pages | 1,024 pages, four of them whole and the rest with a word or two | The same digests of memory, disk and export, with the last patches still in the log. **It is smaller:** the conversion copies far less, so the test that kills it has fewer steps to strike at |
| The same: the inbox stays in the journal until `raise-level` | It moves after the lift | The same replies and owners before and after a move |
| `test_the_last_release_is_upgraded_one_host_at_a_time_under_load`, from 0.4.0 | The same from 0.6.0 | Its checks of 0.4.0's kernel are in `test_a_crashed_business_goes_on_under_load[0.4.0]`: both refusals, the unreported entry, and going back |
| `test_an_earlier_release_is_upgraded_on_all_hosts_together` | `test_a_crashed_business_goes_on_under_load`, for 0.2.0 to 0.5.0. The original runs on demand, now for those four | The same moves, crashes, restarts, payroll and books, from a crash with requests and a swap open. **Its service is C:** only the original has Go and Python under old kernels |
| Its new host among old ones | `test_a_host_waits_beside_older_ones_until_they_raise_the_level`, with 0.6.0 at level 7 | It waits, says why and can go back. That a host which is too old exits is in test_versions.py |
| `test_a_copy_that_the_first_release_ran_holds_the_next_copy` | In test_upgrade.py | The same |
| `test_calls_keys_and_backups_outlast_a_rolling_upgrade`, from 0.5.0 | The same from 0.6.0, and `..._outlast_a_lift` from 0.5.0 | The same keys, owed list and restores. The open call must be made under its key or, since its age is unknown after a reboot, be in doubt and not be sent. **Its backups begin after the lift,** so no owed list is restored from 0.5.0's objects. The next row has those objects |
| `test_each_release_goes_on_from_the_others_objects_and_both_can_read_them`, with 0.5.0 | The same with 0.6.0, and `test_this_build_goes_on_from_a_releases_objects_and_restores_them` | No fresh start, and all verifies. It also restores each old instant. That 0.5.0 reads new objects has ended |
| test_old_calls.py, where the VM moved to a new host | Twins. For the last, a host of 0.6.0 resolved the call and one of 0.5.0 wrote it again | The same verdicts and arrivals |
| test_dear_requests.py also sent its 32 requests to 0.4.0 | The past sends two | The same 32 after the lift, and after an import. It fails without the guard |
| test_old_keys.py, through gateways of both releases | A twin, through each gateway | The same keys, statuses and settings. The new command's `expose` at old hosts has ended |
| `test_a_released_root_grows_and_takes_copies_once_the_level_has_risen` | `test_a_released_root_grows_and_takes_copies` | The same |
| `test_a_loud_vm_runs_on_both_releases_and_can_be_followed_afterwards` | `test_a_loud_vms_console_is_kept_and_can_be_followed` | The same text |
| `test_a_restart_from_before_the_upgrade_is_recognised_with_other_times` | A case of `test_a_restart_from_before_the_upgrade_is_recognised` | The same |
| `test_a_batch_does_not_come_again_through_what_release_0_3_0_did_or_asks` | `..._did`, and on demand `..._the_command_of_0_3_0_asks` | The same two halves |
| `test_the_marks_of_an_interrupted_command_of_0_4_0_are_the_way_back` | In test_old_applies.py, on a stored cluster | The same three endings. The bad release crashes, where it panicked |
| `test_a_running_store_of_an_earlier_release_gets_both_ways_gated` | The members run from stored folders, under this build's gate | The same refusals and steps |
| The released Python clients in test_python_journal.py | Stored packages | The same files |
| The simulator's `MoveToPages.WaitsForTheLevelAndSurvivesALossOfPower` | `MoveToPages.SurvivesALossOfPower`, which defers the move by a hook | The same 18 moments and checks |
| Two tests of `AwaitedReplies`, in the journal and in pages at level 7 | `AwaitedInJournal` | A paged inbox no longer keeps them in the journal alone |
| `Resume.AThreadsTurnMayHaveEndedBeforeTheHostBooted`, below level 8 | With an old kernel's version | The clock counts the same ten years |

These also run only on demand: test_old_bank.py, and `test_a_lease_store_of_0_4_0_is_renewed_and_mended_before_its_upgrade`.

These have ended, since they were only about running beside a host older than 0.6.0:

- test_new_kernel.py, test_newer_copies.py and test_waits_for_level.py.
- `test_hosts_go_back_and_forth_and_their_places_follow`, `test_a_working_folder_waits_until_every_host_knows_of_it`, and `test_the_new_command_brings_a_new_batch_to_old_hosts` for 0.5.0.
- `test_a_host_that_has_yet_to_learn_the_level_refuses_nothing_for_good`, whose three refusals for level 7 are gone.
- The unit tests `Processes.BesideOlderHostsThereIsExecButNoFork`, `ProcessMemory.BesideOlderHostsAForkKeepsTheirFormat`, `CallKeysAtLevel7.UseNoPageThatAnOlderHostLacks` and
  `ConsoleTest.BelowTheSeventhLevelItWritesOnlyWhatAnOlderHolderKeepsUp`.
- An assertion of `AwaitedInPages.AnImportNeedsPlacesWithinTheTable`, that such an import needs level 8.
- The cases L49, L50 and S13, which upgrade 0.4.0 one host at a time. The guests of the first and last have twins in test_old_batches.py and test_dear_requests.py.

## Sick hosts, the store's files, and TCP
Someone who wrote none of these changes read each. Unless a row says otherwise, its faults, limits and assertions are the same.

| Test | Change |
|---|---|
| The simulator's `LateClaim` and two of `Pulse` | They relied on the draws for which backup claims first, and on a young lease of 1 s. Their set-ups now arrange both. One repeats its hand-over until the host can take it |
| `Sickness.APrimaryThatIsAboutToLetGoAsksForNoLongLease` | It drops the beats between the backups, which would now replace the primary sooner |
| Two of `SicknessUnderControl` | The controller's host is drained first, so that it cannot be the replacement |
| `OvertakenRebuild.WritesNothingIfItWakesAfterTheHostsLastAnswers` | It waits for protection before it notes the revision |
| The simulator's trial with packets | It waits until an operator's late stop is over before it times a connection |
| The tests of damaged stores | They look for an address in all eight data files |
| The independent check's faults that lose one host and reboot another | They wait until no stand-in is left. One had taken a seat just before the kill, so the VM rightly ran on |
| Three tests of rollouts that fail a health path | They skip the rehearsal, which would now refuse the release first. A new case covers that |
| The bench's `needless_failovers` | For a while any `slow_net` on the primary excused a failover. Now only one that makes a host sick does: a sixth of its packets lost, 6 Mbit/s at most, or 32 ms each way |
| **Weaker:** the store's crash variants `slow_and_hurried` and `several_lanes` | They run on format 5, and no longer on 4. Other variants still cover 4 |
| `AFullRingOnlyDelaysPackets` | The kernel no longer sees a full ring, since the runner holds the guest. `AnHourInWhichTheGuestIsHeldOnlyDelaysPackets` and `AGuestThatIsHeldOnlyDelaysItsPackets` replace it |
| **Easier:** the bench's limits on outages | Its generator tries a backup after 100 ms of a host's silence, as the Python client does. It had waited for up to 0.6 s, so outages from before do not compare |
| `test_a_connection_outlives_its_primary_and_the_routers_next_hop` | It waits for the next hop's count of packets, which is published each 100 ms |
| `test_a_kill_at_the_end_of_the_grace_names_the_connection_and_resets_it[write]` | It waits until the write has begun. The kill could have come first |
| A test of `keel trace --key`, and the upgrade's test of data files | They wait until the primary has heard of the hostname, or the host of the level |
| The simulator's slow workers | The store has a fifth crew, so a seed may slow another than before |
| `test_a_frame_that_is_damaged_in_the_instant_of_a_power_cut_is_missed` | It waits for the third member's mark, where it slept for 1 s. It had raced with [the frame that the mark causes](../decisions/failover/partial-failures.md) |
| **Narrower:** the simulator's timed probes | One has no key once its VM's room for keys may be used up. Seed 71000979 with sites took the right refusal for a silence |
| The simulated operator's acknowledgement | It is sent after the answer that it follows, and not from within it, which no client can do. Seed 73007860 with sites had so ended a holder in the middle of its work |

## Rings of calls
`test_busy_vms_that_call_each_other_answer_every_request` gave each client 15 s, which [ran while the VMs were stopped](../decisions/calls/a-fixed-reserve-for-rings.md#a-failure-that-was-no-deadlock).
All 96 must now be answered within 10 s of the first `keel vm start`. The old limit left the first client about 10 s after that on free cores, and the last one 13 s.
The requests are the same, and each answer must now be 200 too. Someone else read this change too.
