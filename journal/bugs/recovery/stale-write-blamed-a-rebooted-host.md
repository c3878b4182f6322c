# stale-write blamed a host that had just rebooted

**Found by** a tester (a model).

**How it showed.** For a moment after a reboot, `keel replica stale-write` printed DID NOT REFUSE, though nothing was written.

**Cause.** A restarted replica drops every request in silence until it has read its VM's record. [An earlier fix](../../testing/stale-write-false-alarm.md) asked only whether the host votes.

**Fix.** The route asks whether the replica votes, by the test that the replica itself uses. If not, it answers 503, and the command exits with 4.

**Cost.** None.

**Test.** `test_a_host_that_has_just_rebooted_is_not_said_to_take_a_stale_write`.
