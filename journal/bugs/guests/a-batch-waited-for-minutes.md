# A batch of requests waited for minutes

Found by the tester `replies`, a model. Case: `batch-of-requests-waits-for-minutes`.

**How it showed.** 100 requests of one path, which a service answered together once all had come, took 91 s. Release 0.3.0 needed 10 s.

**Cause.** [The fix for sleeping handlers](sleeping-handlers-ended-a-service.md) made room for more requests only after 15 s, since the holder could not tell a sleeper from a waiter.

**Fix.** The runner can often tell. A program that is idle, with no swap open and no timer due within 30 s, has no handler that is about to wake: only another request can move it.
Its open requests stop counting as at work, so the next ones get in within a tenth of a second. This needs no new kernel.
A program that keeps a timer gets one bound a second once a request has waited for 30 s with no reply.

**Cost.** Handlers that sleep for over 30 s and then take much memory are let in as waiters are. The 30 s cannot be much more, since an idle Go program always has a timer of 60 s.

**What is left.** In a program with a ticking timer, such as Python's `serve_forever`, or with waiters that time out within 30 s, that batch takes about 35 s.
Until it ends, such a program looks just like one whose handlers sleep and then allocate, and a lost service is worse than a wait.

**Tests.** `test_requests_of_one_path_that_wait_for_each_other_all_get_in_soon` and `HeadroomTest`.
`test_such_requests_get_in_soon_although_a_timer_ticks` shows what is left, and is expected to fail.
