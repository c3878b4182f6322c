# Sleeping handlers passed for long polls, and ended a service

Found by the tester `apply`, a model. Case: `sleepers-end-a-service-when-the-bank-pauses`.

**How it showed.** Each request slept for 5 s, took 5 MiB of 256, paid, and freed it. The number open climbed to 50, the bank paused, and the program ran out of memory.
About 50 requests were abandoned, 35 of them paid.

**Cause.** [The rule for long polls](long-polls-held-up-a-service.md) took a request for cheap if half of the memory had stayed free in its time. These held theirs only for the
milliseconds of a swap, so each vouched for another.

**Fix.** A request vouches only if the program made no swap at all while it was open. The host cannot tell whose a swap is. Counting only the swaps of a request's last moments
was rejected: a handler can pay and then wait some more.

**Cost.** Beside steady payments, long polls earn no places, and 8 of them slow a service of 64 MiB as they did before that rule. A loss is worse than a wait.

**Tests.** `HeadroomTest.SleepersThatMayHaveHeldMemoryForASwapVouchForNoOthers`. With a payment among its earlier polls, `test_a_request_passes_long_polls_of_its_path` shows the cost, and is expected to fail.
