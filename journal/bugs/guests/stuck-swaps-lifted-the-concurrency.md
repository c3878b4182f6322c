# Stuck swaps lifted a service's concurrency

**Found by** a developer (a model), who read the code after a tester's lead that slow swaps might do so.

**How it showed.** A service with a concurrency of 4 had 10 swaps at a dead outlet, whose requests had ended. It was given 10 other requests at once.

**Cause.** Requests that wait for a dead outlet give up their places, but the holder counted the swaps. One request may make many, and they stay when it gives up.

**Fix.** No more places are freed than there are requests still open from when such a swap or call was last made [or repeated](repeats-at-a-dead-outlet-kept-their-places.md).

The lead itself did not hold. Swaps that take 5 s, which is past the holder's own timeout, free no place.

**Cost.** A place is freed up to 20 ms later.

**Tests.** `test_swaps_at_a_dead_outlet_that_no_request_awaits_free_no_places` and `test_slow_swaps_keep_their_requests_places`.
