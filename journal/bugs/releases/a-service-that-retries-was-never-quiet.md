# A service that retries was never quiet enough to restart

**Found by** a developer (a model), who tried ordinary services after [restarts ceased to hold swaps back](../swaps/a-held-thread-passed-for-idle.md).

**How it showed.** A Go service retried after timeouts, and a background thread paid once a second. Each plain restart was refused.

**Cause.** Once a program had asked again for an outcome that it had read, each outcome on whose connection it closed stayed owed for 2 s. Those times overlapped for ever.

**Fix.** The kernel notes how soon the program has given a request up, and how long it has paused before a retry. An outcome that came in under half of the shortest such wait is not doubted.
Any other is doubted for twice the longest pause and 0.1 s more, up to the same 2 s. At first that let through a program which also drops quick responses. So one that comes back for an outcome
which had passed as consumed now widens both bounds. Two other ways were considered. Accepting a moment with only doubted outcomes would pick the very pause
after a dropped response. Holding new swaps back until the doubts end would let them out together with SIGTERM.

**Cost.** A response that is dropped at a much shorter timeout, or before a much longer pause, than any so far is [only listed as read](../swaps/a-read-outcome-was-on-no-list.md).
A service whose background payments leave no gap is still refused, and so is one like this that still has the kernel of 0.5.0.

**Test.** tests/test_plain_restarts.py.

**What that fix missed.** A developer (a model) saw `test_a_restart_waits_for_the_keyed_retry_of_a_dropped_response` fail in half its runs on a busy machine. A retry that was answered at once was never doubted,
since it was far from a timeout. Now the outcome of any retry is.
