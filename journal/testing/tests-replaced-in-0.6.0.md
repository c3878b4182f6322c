# Tests that were replaced in 0.6.0

## Restarts and the owed list
Two rules changed. A restart no longer holds swaps back to make a service idle, so one that always has a swap open is refused
([why](../bugs/swaps/a-held-thread-passed-for-idle.md)). And a crash now holds the next program ([why](../bugs/swaps/a-program-started-on-an-owed-list.md)).

| Test | Was | Is |
|---|---|---|
| `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books` | A plain restart passes, with nothing owed | It must be refused. A forced one must leave each swap booked or owed, and holds exactly if any is owed. A graceful program must be owed nothing |
| `test_one_that_ignores_sigterm_is_killed_with_true_books`, `test_a_service_that_exits_with_calls_in_flight_holds_its_successor` | A plain restart | A forced one, with the same checks |
| `test_a_service_that_was_stopped_before_it_booked_a_payment_is_not_ended` | Once started, it is restarted with every swap booked | It must be refused. After a forced restart its books and its list together are exactly its swaps, and the books lack one at most |
| tests/test_clerks.py | No restart of a clerk with timers is refused or held | Those are forced, and the test acknowledges what they and crashes leave. A clerk without timers must still restart under load with no option. The check of the books is the same, and ignores `read` entries |
| `check_books` | Five manners of payer.go booked inside the socket's read | All book as real programs do. Those five, and three that a forced restart now ends amid calls that they give up, may lack one response for each worker, which must be listed as `read` |
| Tests that crash a program which is owed something, and need its successor | No declaration | `--reconciles` |
| `TwoOutlets.SwapsLeftAtAnOutletThatTheNewProgramLacksAreStillMade` | The same | The same |
| `test_an_old_kernels_silence_is_not_taken_for_nothing_owed` | A forced restart at level 6 is held | It is refused, and held at the next level |
| Two `Written` tests of the kernel | They waited for a writer that must wait to count as blocked | They wait for the guest to sleep |

## What their second readers said
Testers (models) who had not written the changes read the edits of existing tests. They found most as strict as before, or stricter. These are not:

| Test | What it lost | Why |
|---|---|---|
| tests/test_clerks.py | Its restarts under faults are forced, and it acknowledges what they leave of a clerk that is not graceful | A clerk with timers has no idle moment |
| tests/test_stopped_restarts.py, and the first two rows above | No plain restart succeeds there | The same |
| The simulator's operator, and `TwoOutlets` | They acknowledge or reconcile, so a needless hold passes if anything is owed | Swaps at a dropped outlet now hold the next program |
| `test_the_last_release_is_upgraded_one_host_at_a_time_under_load` | It acknowledges one entry before going back, and does not assert the hold | The old release does not reconcile |
| `Lives.TwoSuspectsNeedConsentToPassALongerLogThatDamageHasTaken` | It expected the VM to resume, and now expects a pause and a recovery that loses nothing | That state looks like a real loss |
| `Release.WhateverTheGuestDoesItsDataStaysAndGoingBackWorks` | It accepts a refusal on a disk with no listing | A root could bring a paid batch back |
| `/remap` in tests/guests/hasty.c | It no longer runs out of memory inside a system call | `mremap` now refuses |

## Tests that failed now and then
| Test | Was | Is |
|---|---|---|
| `test_it_outlives_the_lease_store_and_every_disk_that_first_held_it` | It destroyed the last old copies of the audit trail once three files existed. But a host that was a keeper only while the cluster started has a short copy, in 10 runs of 80, and its repair can come first | It waits for three whole copies |

## Later edits
Testers (models) read these too. Those that they found weaker were made strict again, but for these:

| Test | What it lost | Why |
|---|---|---|
| `test_a_callee_keeps_a_stopped_callers_responses_and_never_waits_for_it` | It also runs with one call left unanswered, and allows only the reason that this one is overdue | It now floods the callee first |
| tests/test_pending_output.py | The call back to a closed port is expected to fail again, and no longer checks the owed list. One scenario of a slow callee replaced another | Its fix lost a payment, and was undone |
| The start on a full volume | It runs on real XFS, and is skipped where no loop device can be mounted | The fake disk has no XFS |

The independent check of transfers declares its ledger's 429 in `no_effect_statuses`, since a called VM's 4xx no longer frees a key. Without that its callers retry for ever.
A second reader (a model) found that sound: the 429 comes before any effect, and the judge is unchanged. But the ledger never pays and then answers with an undeclared 4xx.

## The last edits
Their authors listed these as weaker, or as expecting something else.

| Test | What changed | Why |
|---|---|---|
| Two tests each in tests/test_quorum.py, tests/test_sick_hosts.py and tests/test_calls.py | They expected `paused` where the primary and a second host are silent, and now expect `unknown` | Those two may run the VM beyond a cut |
| `ViewsTest.AHostThatMayBeCutOffOrRemovedNeedsAMajorityToCallAVmPaused` | It expects `unknown`, and `paused` once a host is lost | The same |
| `ViewsTest.ADeposedHolderIsNotShownAsRunningIt`, `ViewsTest.AnEarlierVmOfTheSameNameIsLeftOut` | One more host answers. They still expect `paused` | The same |
| `test_a_service_is_not_ended_unnoticed_between_the_swaps_of_a_transfer` | The bank is stalled during its forced restart. The assertions are the same | A kill once fell between two transfers, and left nothing unbooked |
| `/convert` in the guest of tests/test_slow_reads.py | It repeats a read that gets a 5xx | No reason was recorded |
| `Resume.AThreadsTurnMayHaveEndedBeforeTheHostBooted` | It resumes as below level 8. A new test has level 8 | Only there does the clock still count its ten years |
| `Release.ARootMustSayWhatBecomesOfAHardLinkThatEitherMayHaveMade` | It expects a refusal, and replaces an expected failure that asked for the link to be parted | Nothing tells who made the link |
| `SicknessUnderControl.ARepairIsNotLateForAChangeOfController` | It replaces `NotYetARepairDoesNotWaitForAnotherController` with the same deadlines, but no longer asks that the controller stay | `AControllerCutFromAPrimaryMakesWay` forbids that |
| The unit tests of places | A standstill takes 1 s again, and "no calls" is `Need::none` | Loans now go by what a ring waits for |
| The simulator's audit | It checks no reply on the wire for a `Submitted` with `is_at_hand`. What the client gets is still checked | That message carries none |
| Tests that use `keel-bank behave --reply-ms` | It also delays an open under the stream's own token | Hosts now ask again, and would get every answer in 0.4 s |
| `test_polls_after_a_booked_payment_are_one_however_short` | Its case of 0.2 s is now expected to fail | Passing it let a restart end a transfer |
| The tests of background payments in tests/test_quiet_moments.py | Three were deleted, and one is expected to fail again | Their rule refused ordinary services, and was undone |
| `PlacesTest.ACallBackWaitsForNoStandstillWithinTheLimit` | It no longer asserts that a guess never passes the limit. A new test has the exact waits | That rule hung rings with locks |
| tests/test_secret_outputs.py | It waits 30 s for a host before it asks another, where it waited 2 s | It now asks routes that change things, which take longer |
| The tests' clusters | They start an etcd member again if its rejoin fails, so no test sees that exit | `keel dev` now does so |
