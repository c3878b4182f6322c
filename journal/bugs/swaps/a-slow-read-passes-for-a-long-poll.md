# A slow read passes for a long poll

**Found by** a tester (a model).

**How it showed.** A thread made a debit, a GET and a credit. A plain restart or delete during the GET exited with 0 if two earlier GETs of that path had taken 0.5 s, or if the GET retried one that had timed out.

**Cause.** The kernel guessed from times and paths which reads are long polls, so that a service which polls can be restarted. It took a closed connection for a late answer, and its verdict on a path outlasted payments.

**Fix.** At first a read was a poll only if it renewed one that had taken over 0.4 s, since the last payment. A long poll between two payments still passed.
A tester (a model) found that the retry of a slow 504 did too, and a read whose path another client had just read. A read that was sent beside the debit never counted. And a poll that did count kept every later outcome owed, so an idle service was refused its restart.

Now each read holds only the outcomes that may be its transfer's (guest/kernel/services/http/open_read.h). One that repeats the path and query of a read that has just been answered with no error
lets go of those that the program [can have recorded](a-sleeping-program-was-ended-before-it-booked.md).

**What remains.** A program that writes a file after its debit, and then long-polls for the moment to credit, is like one that books a payment and polls for the next.

**A failed try.** With no time at all, a loop of quick reads after a write passed too, which had been refused. So the 0.4 s stays as a further condition: it can hold an outcome, but no longer frees one by itself.

**Cost.** A program that pays for each piece of news is idle only once it has recorded that and a poll has brought none. One whose query changes with every poll must also pause once.
An unrelated poll that begins just as an outcome is read holds that until it is answered.

**A retry after 504.** Found by a tester (a model). A program made a debit, logged it, and kept retrying a GET that got 504 after 1 s. A restart ended it before the credit, and exited with 0.
Some long polls end with a timeout, so the kernel took neither 408 nor 504 for an error. Now only 408 passes, and polls that end with 504 can hold up a restart. `test_a_transfer_that_retries_a_read_after_504_is_not_ended` shows it.

**Still open: short polls.** Found by the same tester. A program booked its payment and then made polls of 0.2 s. Its restart was refused, because of the 0.4 s above.
`test_short_polls_after_a_booked_payment_allow_a_restart` is an expected failure.

**Tests.** tests/test_slow_reads.py, and `test_long_polls_between_two_payments_are_no_idle_moment` with the two after it.
