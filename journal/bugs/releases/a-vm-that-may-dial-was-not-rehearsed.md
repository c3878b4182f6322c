# A VM that may dial was not rehearsed

**Found by** a tester (a model), with `a-broken-release-ends-a-program-that-may-dial` and `a-vm-with-a-database-is-not-rehearsed`.

**How it showed.** A release with a missing module ended the good program, against the manual.

**Cause.** A rehearsal has no peers, so it was skipped for any VM with a `connect` rule.

**Fix.** It runs with an address, and passes at its first packet or look-up. Nothing that it sends leaves.

**Cost.** Such restarts now take the time and memory of a rehearsal. A failure after the first dial still shows only at the real start.

**Tests.** `test_a_release_that_may_dial_is_rehearsed_until_it_does` in tests/test_release_settings.py.
