# A computing service was ended before it booked a payment

Found by the tester `tally`, a model. Case: `restarts`, with `BUSY=2000`.

**How it showed.** A Node service whose loop was blocked for 2 s at a time lacked 2 payments after 11 restarts.

**Cause.** A service that did not sleep had one second to note its outcomes.

**Fix.** It has 5 s, like the restart's other waits. That only moves the limit: the bug is still open for a service that computes for longer.

**Not chosen.** With no limit, a service that always computes could not be restarted. Nor could one that never reads its responses, if the kernel reported unread ones.

**Cost.** A restart of a service that has made swaps and never sleeps holds its requests 4 s longer. If it ignores `SIGTERM`, it is also killed 4 s later.

**Test.** `test_a_service_that_computes_before_it_books_a_payment_is_waited_for`. Its longer case is expected to fail.

**Found afterwards** by the tester `parked`, a model, with `busy-is-refused`. A service that never sleeps now has its swaps held for 5 s. If its calls time out sooner, one is always away, and the restart is refused.
The fix stays, since a refusal loses nothing. `test_a_service_that_never_sleeps_and_pays_from_a_timer_is_restarted` is expected to fail.
