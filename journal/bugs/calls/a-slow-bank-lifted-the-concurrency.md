# A slow bank lifted a service's concurrency

Found by a tester (a model), with `a-slow-bank-lifts-the-concurrency-and-kills-the-service`.

**How it showed.** A bank took 3 s for each call. A service with a concurrency of 4 got twelve requests at once, and ran out of memory after the bank had paid them all.

**Cause.** An outlet counted as dead once a call had been open for 400 ms, and requests that wait for a dead outlet give up their places.

**Fix.** A call frees a place only while its caller waits, and its attempts have failed or the outlet is paused after failures.
Swaps had the same flaw, and now free places only once their stream has failed.

**Cost.** A receiver that takes calls and never answers holds their places until they time out.

**Tests.** `tests/test_call_places.py`.
