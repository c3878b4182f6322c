# A retry got a copy of an old refusal

Found by a tester (a model), with `retry-after-a-refusal-is-never-sent`.

**How it showed.** While any thread computed, each retry after a 429 got that 429 again, and was never sent.

**Cause.** The key was freed only when the kernel called the outcome consumed, which it does when all threads rest.

**Fix.** A call without effect is sent anew as soon as its caller has stayed for the response. If the caller had left, one retry gets the stored refusal, and the next is sent.
Only one, because a client that closes after the status line looks like one that has left.
That now holds only for 408, 429 and declared 5xx. At first it held for all, and a checked load then ran a call to a VM twice, probably because its caller timed out twice on a 402.
`test_an_unread_refusal_waits_through_retries_that_leave_too` guards that.

**Tests.** `test_a_retry_after_a_refusal_is_sent_though_a_thread_computes`.
