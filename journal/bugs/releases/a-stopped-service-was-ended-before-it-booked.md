# A stopped service was ended before it booked a payment

Found by the tester `tally`, a model. Case: `stopped-before-booking`.

**How it showed.** `vm stop`, a restart or an apply, and `vm start` all succeeded. The bank had payments that a Node service's ledger lacked: 10 in 15 restarts.

**Cause.** The stop fell after the guest's kernel had taken an outcome, and before the program had booked it. A running service gets time for that. A stopped one resumed straight into `SIGTERM`.

**Fix.** A stopped service gets the same time: it runs with its swaps held, and is given no request. The time counts from its resume.
If it makes a swap regardless, through the devices, that epoch is dropped and the restart is refused. So it is if its runner fails.

**Not chosen.** To refuse every stopped service that has ever made a swap would break what the manual of 0.3.0 allows.
To have the kernel report unread responses would miss a program that has read one and not yet booked it, and every older kernel.

**Cost.** Such a restart takes 0.2 s longer, or up to 5 s if the service never sleeps. Its timers run meanwhile.

**Test.** `test_a_service_that_was_stopped_before_it_booked_a_payment_books_it`.

**Found afterwards** by the tester `parked`, a model, with `unstarted-release-runs`. A release that had never been started was given that time too, and so ran as it was taken back. A program that is not yet up now gets none.
Its test is `test_a_release_that_awaits_its_start_does_not_run_when_it_is_taken_back`.
