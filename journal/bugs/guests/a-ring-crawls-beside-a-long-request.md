# A ring crawls beside a long request

**Found by** a tester (a model), in [the fix for slow loans](loans-of-places-grow-slow.md).

**How it showed.** Two services each kept half of their memory as a cache, and had one long poll open. Chains of calls between them stopped for good, with no fault.

**Cause.** A loan to a crowded service needs half of its memory free, unless nothing in the ring is at work. The poll is at work.

**Fix.** In part. [The last resort](locks-in-both-vms-hung-a-ring.md) lets such calls in, so a chain of 16 ends in about 20 s.

**Cost.** That of the last resort.

**What is left.** Each such loan takes 5 s or more, so a busy ring takes minutes. A smaller reserve, such as half of what is free at rest, has not been tried.
The reserve is what [lets the waiting requests finish](loans-ended-a-service.md).

**Test.** `test_calls_go_round_beside_a_long_request_and_a_cache`. Its case `busy` is expected to fail.
