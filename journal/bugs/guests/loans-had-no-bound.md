# Loans had no bound

**Found by** a developer (a model), by reading [the fix for locks in both VMs](locks-in-both-vms-hung-a-ring.md).

**How it showed.** While a ring of calls stood still, a service got one more call every few seconds. Handlers that slept for 25 s, and only then took their memory, ended it,
although it had the memory that the manual asks for.

**Cause.** A request that waits for a lock looks like one that is asleep. To free the first kind, a timer let calls in beyond the limit, and so let in the second kind too.

**Fix.** No loan, and no answer to a borrower, puts more to work than the manual asks memory for. Requests with places of their own count while they wait, since their answers are never held.
One place is kept for a waiting borrower, which may hold the lock that all the others want. After 5 s with no place left, one of the ring's calls gets 503 `not-sent`.

A ring in which a request makes several calls at once [was never refused](a-slow-ring-gets-503.md), and relied on that timer. It now gets the refusal after a minute.

**Cost.** A ring with locks needs a concurrency that covers their waiters. The tested one, with a concurrency of 1, used to answer all nine requests with 200, and now gives one or more a 503. One whose handlers are all only slow can get 503 where it would have had loans.

**What is left.** The bound is on requests that Keel takes to be at work. One that it pairs with another's call passes for waiting, so a batch can still bring in more while memory is free.
A borrower that calls twice while it holds a lock can wait for a place until the concurrency is raised. Both are from reading the code.

**Tests.** `test_handlers_that_sleep_before_they_take_memory_do_not_end_a_service`. These were replaced, since they required the loans beyond the limit:

| Old | New | Why it is as strict |
|---|---|---|
| `test_a_call_gets_in_though_requests_wait_for_locks_in_both_vms`, with a concurrency of 1 | The same with 4, for its eight requests, and `test_calls_are_refused_if_those_have_all_the_places` with 1 | With 4, the same requests must all get 200 within the same time. With 1 it is not as strict: that is the cost above. The ring must not hang or leave a call in doubt, and only the four calls that find no place may be refused |
| `PlacesTest.AGuessPassesTheLimitOnlyAfterEverLongerStandstillsAndIfItFits` | `NoStandstillPutsMoreToWorkThanTheMemoryIsFor` and `AfterALongStandstillALoanNeedsOnlyOneShareOfTheMemory` | The first forbids what the old one required, and the second keeps its checks of the memory |
| `PlacesTest.ACallBackWaitsForNoStandstillWithinTheLimit` | The same, with the lenders counted | The limit is lower |
