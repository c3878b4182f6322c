# Long polls held up a service

Found by the tester `crowds`, a model. Case: `long-polls-hold-up-payments`.

**How it showed.** Eight clients held polls of 10 s that took no memory, in a service of 64 MiB. Other clients' payments fell to 16 a second, where release 0.3.0 made 135.

**Cause.** Since [the fix for dear requests](garbage-ended-a-service.md), a ninth request with no swap needs 80 MiB free. A poll of under 15 s counted as at work all its life,
however many like it had ended, so eight took every place.

**Fix.** A request that was open for 1 to 15 s, while half of the memory stayed free and no outlet stalled, vouches for one more when it ends: so many requests that are a second old
are not at work. Polls thus double in each round, and leave the 8 places to others. All that is forgotten as soon as under half of the memory is free, an outlet stalls, or none has ended for 15 s.

**Cost.** Handlers that sleep and then take much memory can use places that cheap polls have earned and left empty.

**What is left, and why.** Until the first poll ends, also after a move or a failover, the service is as slow as it was. So is one that uses over half of its memory. Only 8 new polls get in each second.
Undoing the earlier fix, or trusting every request that is a second old, would end that. But until it ends, a poll looks just like a handler that sleeps and then allocates, and those
[ended a service](sleeping-handlers-ended-a-service.md) with requests paid and unanswered. That is worse than a wait.

**Tests.** `HeadroomTest`, and `test_a_request_passes_long_polls_of_its_path`. With no earlier polls, that shows what is left, and is expected to fail.

**Narrowed since.** The rule [let sleepers end a service](sleepers-passed-for-long-polls.md). A poll now vouches only if no swap was made in its time, so the first case shows again beside steady payments.
