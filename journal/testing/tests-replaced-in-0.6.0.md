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
