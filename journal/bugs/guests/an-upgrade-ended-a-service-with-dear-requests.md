# An upgrade ended a service with dear requests

**Found by** a tester (a model). Case: `upgrade-ends-a-service-with-dear-requests`.

**How it showed.** A service of 64 MiB, whose requests each held 4 MiB, ran well under 0.4.0. The first upgraded host to run it let it run out of memory.

**Cause.** 0.4.0 gave a service more than 8 requests only while much memory was free. [The default number](../../decisions/guests/concurrency-is-a-number.md) gives it 16, and
no other number can be set while its primary is of 0.4.0.

**Fix.** A holder that finds an older release's service below level 7 marks it as guarded. Beyond the eighth, each of its requests that has yet to reach a swap then needs 8 MiB free, as in 0.4.0.
The mark stays with the VM until an operator sets its concurrency, to any number or to 0. Clusters that are at level 7 already see no change.

With only that, the test passed and the tester's case still died, with 12 requests open. So the guard now also wants 4 MiB free for each open request, for its garbage, and holds from a holder's first request.

**Cost.** As in 0.4.0, a ninth request of such a service can wait 30 s behind long polls.

**Tests.** `test_a_service_with_dear_requests_outlives_an_upgrade`, `PlacesTest.AGuardedServiceGetsMoreThanEightOnlyWhileMuchIsFree`.
