# Two bad bits in recent logs cost commits

Found by a tester (a model). Case: `two-bad-bits-in-recent-logs-lose-commits`.

**How it showed.** Two hosts each started with one bad checkpoint, and the third was behind. The VM paused, and a forced recovery lost the last commits.

**Cause.** A start dropped the whole log for one bad checkpoint.

**Why mending pages cannot do it.** Only a checkpoint's body says which pages it changed. If it were skipped, those pages would keep older contents with matching checksums, and the mender would pass them.
To apply the damaged body is no safer, since the bad bit may be in a page's number. Either would turn a pause into silent corruption.

**Fix.** A start keeps the log from the first bad checkpoint on, unapplied, with a hole for each bad one. Two things then use it:

- The mender asks the other hosts for its holes, by position and checksum. Of two damaged logs, the one with the earlier hole has what the other lacks.
- A claimant fetches the end of a damaged replica's log, if its own log reaches past the last hole. This also serves beside bad pages, and bad pages of a recent copy.

The first alone, which was the plan, is not enough: a sound host has applied the checkpoint and no longer has its body.

**Cost.** Until it is mended or copied, the replica holds up to the log since the last sweep in memory, and keeps those segments from sweeps. If nobody has the checkpoint,
its copy begins a second later than before. An earlier release that opens such a store drops the log, as it always did.

**What is left.** A checkpoint that every host which had it has lost. The VM then pauses.

**Tests.** `test_bad_bits_in_different_checkpoints_of_two_logs_cost_no_commit`, the scenarios `BadCheckpoints`, and `Recovery.AHoleThatACopyHasMadeUpForIsNoDamageToTheNextStart`.
