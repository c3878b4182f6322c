# Handlers that slept before they allocated ended a service

Found by the testers `journal` and `services`, both models. Case: `k1-dear-requests-end-the-service`, with handlers that sleep first.

**How it showed.** 32 handlers of a Go service of 64 MiB slept for 4 s, and then each held 3 MiB through a swap. The service was killed, with requests paid and unanswered.

**Cause.** Silence doubled the window without limit, in case the open requests were waiting for a later one. It also counted them as having shown their cost.

**Fix.** Silence takes the window to half of the bound at most, and shows no cost. The two needs that the doubling served are met apart:

| Need | Now |
|---|---|
| Requests wait for a later one | A request with another method or path passes the queue: [the other entry](awaited-request-was-shut-out.md) |
| Requests wait at a dead outlet | As many as have swaps there do not count. They have reached their swap, so their memory is measured |

**Cost.** Requests that wait for a later one of their own method and path get in at one bound every 15 s: 24 in 64 MiB after 15 s, where it took 3. While every outlet is stalled,
a request of the same kind as the waiting ones stays out once the bound is reached.

**What is left, and why no rule of admission can close it.** Suppose that a rule lets N silent requests in within T seconds. Until then, handlers that wait for the Nth look
just like handlers that sleep for longer than T and then take 1/N of the memory. So a rule either hangs the first or kills the second. The 15 s keep the first alive, and handlers
that sleep for longer get a smaller share. Likewise a request that takes more than its 4 MiB, with its garbage, looks cheap until it has run. A larger share only moves that line,
and the default VM would serve just 8 requests at once.

**Ideas that were dropped unbuilt.** The guest's timers do not tell a sleeper from a waiter with a timeout. To run extra requests without committing, and go back if the guest dies,
would stop a service whose subscribers never leave.

**Tests.** `test_handlers_that_sleep_for_long_before_they_take_memory_do_not_end_a_service` and `HeadroomTest`.
Later changes took up [dear requests](garbage-ended-a-service.md) and [waiters](a-batch-waited-for-minutes.md).
