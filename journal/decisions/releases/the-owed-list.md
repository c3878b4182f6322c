# The owed list, and when a restart sends SIGTERM

## The problem
A restart guessed whether a service had finished with its swaps. It waited 4 s for a first retry, 5 s or one sleep for the program to note an outcome, and 4 s after
a resume, and it ran a stopped service for a moment to let it note. Each time fixed one report and left the next: a longer pause, a longer computation, a second stop.
Whatever the guess missed was paid at the bank and known to nobody. `Restart` had grown to 28 fields, 9 of them flags.

The kernel now knows which outcomes a program has not consumed. This entry is about what the host does with that.

## Where the list lives
| Option | Verdict |
|---|---|
| Each epoch reports changes, and the host records them | Two more state events for each swap, on the path whose latency counts. A holder of 0.4.0 in between would lose the changes |
| Each epoch reports the whole set, and the host records it | It survives such a holder, but costs more for each epoch than the first |
| **The kernel keeps the set in its memory, and the host records it once, when the program ends** | Chosen. Every checkpoint has it for nothing. The host compares one number, and reads the list from the images if no epoch brought it |

A new program cannot be loaded until the old one's set is on the list (`Primary::may_install`), so a restart, a policy and a fall back all pass the same check.

## Acknowledging
An acknowledgement must not cover a swap that its sender never saw, even if it is repeated after a later restart. "Acknowledge all" fails that, and a list of ids
is long. So a program's serials are numbered on from the list's, and one id means "up to here". An entry keeps its id when its program ends.

## What holds a successor
Only what the program that a restart ended was owed. The first idea was to hold for any entry on the list, but then one crash in the night would refuse every later
rollout, although the policy has long since started a successor. The hold comes after the new program is loaded, since a root's files are only in the request and
would be lost with the primary if they waited for an operator.

`reconciles` is read from the new program, because that is the one which has to find out. The restart still drains first, so its list is usually empty.

## The times that are left
None decides an answer. Swaps stay held for a second after SIGTERM, so that a busy service which dies of the signal is owed nothing. If that is too short, its swaps
are listed and its successor is held. Four constants and the run that let a stopped service note are gone.

## A stopped VM
Its old program had SIGTERM at once, and the restart was parked if the program then needed a swap. A parked job was killed at the end of its grace, and ran again on going back.

| Option | Verdict |
|---|---|
| Refuse whenever a stopped program is alive | Simple, but most programs end without a swap, and every fleet with one stopped VM would need `--kill` |
| **Send SIGTERM, and keep the epochs back until the program has ended** | Chosen. If it swaps or outlasts its grace, they are dropped, and it never had the signal |

A restart is now parked only if the VM is stopped during the grace.

## Old kernels
A kernel of 0.4.0 or earlier reports nothing, which means unknown. Holding the successor would make the first restart after an upgrade an outage. So that restart is
refused before it touches the program, until an operator acknowledges one entry that stands for all its swaps.
At first that acknowledgement excused the program for good, so a crash a week later listed nothing. Now later swaps get a new entry, which only holds no successor.

Below level 7 a host of 0.4.0 may take the VM. It keeps the list but ignores the hold, and lists nothing for a program that it replaces.

## Replaced tests
The old tests asserted what each guess did. All now check one rule (`check_books`): the swaps at the bank are exactly those in the ledger or on the list.

| Was | Is |
|---|---|
| `..._is_restarted_with_true_books` with `unheeding`, `unhurried` | `test_a_service_that_exits_with_calls_in_flight_holds_its_successor` |
| The same with `sleepy`; `..._never_comes_back_for_its_outcomes_is_restarted`; `test_a_restart_loses_no_retried_payment_...`; `test_a_first_retry_is_awaited_...` | `test_a_service_that_is_owed_an_outcome_is_ended_only_when_told`, and `..._is_restarted_if_it_reconciles` |
| `test_a_service_that_was_stopped_before_it_booked_a_payment_books_it` | `..._is_not_ended` |
| `test_a_service_that_computes_before_...` for 60 s | `test_one_that_computes_for_longer_is_not_ended` |
| `test_a_service_that_never_sleeps_and_pays_from_a_timer_is_restarted` | `..._if_it_reconciles` |
| `Restart.AStoppedProgramThatNeedsASwapEndsOnceTheVmIsStarted` | `Restart.AStoppedProgramThatNeedsASwapToEndIsLeftAsItIs` |
| `..._is_restarted_with_true_books` with `stubborn` | `test_one_that_ignores_sigterm_is_killed_with_true_books`. Its ledger is still whole, but its successor may be held |
| `test_a_restart_that_waits_for_a_start_leaves_its_rollout_unfinished` | `test_a_rollout_fails_at_a_stopped_vm_that_needs_a_swap_to_end` |
| The upgrade tests of restarts below level 5 | Gone with that level |

The first form of that check failed on a starved host, in two ways that no kernel can see. Go's client read a response as its timeout fell, and reported the timeout.
And a program exited with 0 between another thread's read and its booking. Both had been delivered. So the payer's manners that drop calls now book in the step in which
they read, and `/retry` has a real timeout in place of reading a response and discarding it.

## Details that the manual leaves out
After a clean end the latest 1,024 outcomes are listed as `read`, or 64 while the guest's memory is full. The next program is not shown them. The response to `?owed` has the whole list, which can be over 1 MiB.
