# A 201 was forgotten if its response stalled

**Found by** two testers (models).

**How it showed.** A bank paid, sent the head of a 201, and then hung, or went on with bytes that could not be parsed. `--as not-sent` was accepted, and the program's retry paid again. A cut 302 was likewise forgotten once a resend got a 502.

**Cause.** Only a connection that ended passed the status on. The timer and the parser's errors dropped it. The guard for a 302 looked at the latest status alone.

**Fix.** The reader takes the status from a response's first twelve bytes, and every way out of an attempt has it. A call's record keeps whichever status says most, and the guard reads that.

**Cost.** None.

**Test.** `test_a_call_that_got_201_was_sent_whatever_followed` and `test_a_cut_redirect_outlasts_the_statuses_of_resends`, in tests/test_call_responses.py.
