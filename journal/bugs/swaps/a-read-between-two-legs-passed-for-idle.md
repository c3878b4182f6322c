# A read between two legs of a transfer passed for idleness

**Found by** a tester (a model).

**How it showed.** A service made a debit, asked its bank for a rate with a GET, and made the credit. A plain restart ended it during the GET and exited with 0, and the next program debited again. A delete dropped the credit.

**Cause.** A thread that waits for a GET is blocked with nothing owed. That was the program's only idle moment, so the restart found it every time.

**Fix.** A read that follows an outcome, with no idle moment in between, keeps the program from being idle until it is answered. The debit so stays owed, and also holds the next program after a kill or a crash.
Counting every open read was considered, but a service with a long poll could then never restart. For the same reason a read does not count if it [only renews a poll](a-slow-read-passes-for-a-long-poll.md).
For the kernel of 0.5.0, the holder counts each open read that renews no poll.

**Cost.** A program that begins a poll straight after a payment is refused until it has renewed that poll once.

**Tests.** `test_a_read_between_two_payments_is_no_idle_moment` and the test after it, and tests/upgrade/test_old_reads.py for the kernel of 0.5.0.
