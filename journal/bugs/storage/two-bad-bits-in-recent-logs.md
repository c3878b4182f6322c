# Two bad bits in recent logs cost commits

Found by a tester (a model). Case: `two-bad-bits-in-recent-logs-lose-commits`. **Open.**

**How it shows.** Two hosts each start with one bad checkpoint, and the third is behind. The VM pauses, and a forced recovery loses the last commits.

**Cause.** A start drops the whole log for one bad checkpoint.

**Why the mender cannot do it.** Only a checkpoint's body says which pages it changed. If it were skipped, those pages would keep older contents with matching checksums, and the mender would pass them.
To apply the damaged body is no safer, since the bad bit may be in a page's number. Either would turn a pause into silent corruption.

**What a fix needs.** The store must open a replica with a hole, keep its segments from sweeps, and take the missing body from a peer by position and checksum, or else that peer's images at a later checkpoint.
That is a new stored state and a new message. This is from reading: none of it has been built or tried.

**Test.** `test_bad_bits_in_different_checkpoints_of_two_logs_cost_no_commit`, expected to fail.
