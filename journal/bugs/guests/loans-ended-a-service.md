# Loans of places ended a service

**Found by** a tester (a model), in [the fix for cycles of calls](busy-vms-that-called-each-other-hung.md). No release had it.

**How it showed.** A service with a concurrency of 2 asked its caller a question, and then took 8 MiB. It was given 12 requests, and died.

**Cause.** Each request that got a loan made a call, and so earned the next loan. None had taken its memory yet.

**Fix.** The first fix slowed the loans down, so a caller that was slow enough still ended the service. To stop them would hang a caller whose handlers wait for a lock
that one of those requests would free. So loans go on, but a borrower that calls in its turn gives up its place. While more requests are open than the manual asks memory for,
it gets its answer only as places and memory allow. Such loans must also leave half of the memory free, or one request's share if the ring is shown to need them or [has long stood still](locks-in-both-vms-hung-a-ring.md).

**Cost.** In a crowded service an answer can wait at the host, as if the callee were slower.

**What is left.** While a ring stands still, calls that it may be waiting for get in at one every 5 s. Handlers that sleep for far longer than that, and only then take much memory, can still use it up.
This is from reading the code. Such a handler cannot be told from one that waits for a lock.

**Tests.** `test_a_service_that_asks_its_caller_keeps_within_its_memory` and `test_calls_that_get_in_while_their_caller_is_slow_do_not_end_a_service`.
