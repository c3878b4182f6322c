# An import from 0.4.0 had no guard on memory

**Found by** a tester (a model).

**How it showed.** A service that 0.4.0 had exported was imported at level 8, and ran out of memory under the load that it used to carry.

**Cause.** [The guard](an-upgrade-ended-a-service-with-dear-requests.md) was set only while the cluster's level was below 7.

**Fix.** An imported service whose kernel is older than 0.5.0 gets it at any level. Setting the concurrency ends it for good.

**Cost.** Such a kernel is also guarded if a later release exported it.

**Test.** `test_a_service_with_dear_requests_outlives_an_upgrade`, with an export.
