# A trace said "not run" without proof

**Found by** a tester (a model), who gave `keel trace` an idempotency key as the client's name.

**How it showed.** "It has not run", of a request that had.

**Cause.** The VM had no record of that name and number, and the trace took that for proof. It is none for a name that the VM does not know, nor for a gateway's,
whose repeats are answered by key under numbers that leave no record. Nor is it in a copy, after a forced recovery, or if an earlier VM had the name.

**Fix.** In those cases the state is `unknown`, with the reason.

**Cost.** A client's very first request is `unknown` until the VM has admitted one under its name.

**Tests.** `test_a_trace_does_not_say_that_a_keyed_request_has_not_run` and the two after it. The first test of tests/test_trace.py expected `not_run` for a name
that had never been used. It now expects `unknown` there, and `not_run` for the next number of a name that has.
