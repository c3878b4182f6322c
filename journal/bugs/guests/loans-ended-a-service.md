# Loans of places ended a service

**Found by** a tester (a model), in [the fix for cycles of calls](busy-vms-that-called-each-other-hung.md). No release had it.

**How it showed.** A service with a concurrency of 2 asked its caller a question, and then took 8 MiB. It was given 12 requests, and died.

**Cause.** Each request that got a loan made a call, and so earned the next loan. None had taken its memory yet.

**Fix.** Only a call that was made before a request arrived lends to it. Such loans are at most the concurrency, or 3. Each further one takes a longer standstill.

**Cost.** A deep chain through services with one place each can wait some seconds.

**What is left.** If the caller takes minutes to answer, requests still trickle in, and may later need more than the memory. That looks just like a caller whose handlers wait for a lock, which one of those requests would free.

**Test.** `test_a_service_that_asks_its_caller_keeps_within_its_memory`.
