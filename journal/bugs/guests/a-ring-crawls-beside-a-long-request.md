# A ring crawls beside a long request

**Found by** a tester (a model), in [the fix for slow loans](loans-of-places-grow-slow.md).

**How it showed.** Two services each kept half of their memory as a cache, and had one long poll open. Chains of calls between them stopped for good, with no fault.

**Cause.** A loan to a crowded service needs half of its memory free, unless nothing in the ring is at work. The poll is at work.

**Fix.** The reserve is half of what was free when the service last had no request, and at least one request's share.
[The last resort](locks-in-both-vms-hung-a-ring.md) alone was not enough: each such loan takes 5 s or more, so a busy ring took minutes.

**Cost.** A service that keeps much memory has a smaller reserve to [let its waiting requests finish](loans-ended-a-service.md).

**What is left.** A cache counts as the requests' memory until the service has once had no request. Until then a ring still has only the last resort.
This is from reading the code.

**Test.** `test_calls_go_round_beside_a_long_request_and_a_cache`.
