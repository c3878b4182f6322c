# Unread bodies blocked a call back

**Found by** a tester (a model), in [the fix for unread bodies](unread-bodies-pile-up-after-a-202.md). No release had it.

**How it showed.** A service of 32 MiB asked its caller before it read each body of 1 MB. The caller's call back never got in.

**Cause.** The kernel also counted the bodies of open requests, for which the host had made room already.

**Fix.** It counts only those of answered ones. The test then still hung, because a loan wanted as much free memory as the one open request might have taken.
Within the concurrency, a loan now needs at most the usual estimate for its own body.

**Cost.** None.

**Test.** `test_a_call_back_passes_bodies_that_are_read_after_it`.
