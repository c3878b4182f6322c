# Locks in both VMs hung a ring

**Found by** a developer (a model), by reading [the fix for slow loans](loans-of-places-grow-slow.md). Another reproduced it. No release had that fix.

**How it showed.** One VM's lock holder waited for a lock in another VM, whose holder called the first. Calls that waited for the first lock had taken all the loans.
Nothing was answered in 60 s. With the earlier timer the whole test took under 20 s.

**Cause.** Two rules had no way out. A call with no trail never got in once the service had its most requests at work, and a lock leaves no trail.
And a crowded service needed half of its memory free, unless nothing in the ring was at work. A request that waits for a lock counts as at work.

**Fix.** As a last resort, any call of a VM in the ring gets in after 5 s in which no request has ended or got a loan, and a second more for each request beyond
those that the manual asks memory for. It needs one request's share of the memory free.

**Cost.** Such a ring is slow: 40 calls that look alike can take a quarter of an hour. Handlers that are only asleep look the same,
so more of them get in, and [they can use up the memory](loans-ended-a-service.md).

**What is left.** With less than one share free, [the ring still waits](busy-vms-that-called-each-other-hung.md).

**Tests.** `test_a_call_gets_in_though_requests_wait_for_locks_in_both_vms` has a case for each rule.
`PlacesTest.AGuessPassesTheLimitOnlyAfterEverLongerStandstillsAndIfItFits` replaces an assertion that a guess never passes, which required the hang.
