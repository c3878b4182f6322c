# The monotonic clock counted a crash

**Found by** a tester (a model).

**How it showed.** A supervisor slept as its primary crashed, and the VM was then paused for 10 s. It woke to find its timeout over, and killed its worker in the middle of a transfer.

**Cause.** An idle guest makes no checkpoints, so the runner supposed that it had lived until its next was due: the rest of its sleep, and 5 s.

**Fix.** Each backup notes the latest unbroken time for which it has renewed the lease of a primary that has written to the log. The next runner counts only what lies
within that, and leaves out the rest.

**Not chosen.** The time at which the old primary's host was last heard. That host may have come back before the takeover. Nor will the latest renewal do alone:
a claimant that waits for a quorum renews too, and so does a primary that has only just come out of a pause.

**Cost.** A host that has seen nothing, because it has restarted or was the primary itself, leaves out all the time since the last checkpoint. A sleep then takes longer.

**Tests.** `test_nor_does_one_that_slept_as_its_primary_crashed`, and `test_a_failover_leaves_out_none_of_the_sleep_before_it` for the other side.
