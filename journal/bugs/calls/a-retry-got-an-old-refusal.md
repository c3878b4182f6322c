# A retry got a copy of an old refusal

Found by a tester (a model), with `retry-after-a-refusal-is-never-sent`.

**How it showed.** While any thread computed, each retry after a 429 got that 429 again, and was never sent.

**Cause.** The key was freed only when the kernel called the outcome consumed, which it does when all threads rest.

**Fix.** A call without effect is sent anew as soon as its caller has stayed for the response. If the caller had left, one retry gets the stored refusal, and the next is sent.
Only one, because a client that closes after the status line looks like one that has left.

**Tests.** `test_a_retry_after_a_refusal_is_sent_though_a_thread_computes`.
