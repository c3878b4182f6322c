# Passing errors failed restores and bases, and a stalled sender stayed too long

Found by a tester (a model), with `a-passing-s3-error-fails-every-restore` and `restore-never-ends-on-a-bucket-that-throttles` and `base-starts-over-after-a-failed-write` and `one-stalled-sender-puts-the-store-behind`.

**How it showed.** One 503 in 20 failed every restore, and one in 6 kept any base from ending. A sender with no answers put the store 10.6 s behind.

**Cause.** The commands repeated nothing. The primary judged a sender by whether its last two reports had an error, and silence counted only after 5 s.

**Fix.** The commands repeat a request for about 6 s. A sender says when one step has lasted too long, repeats included: 2 s, or 6 s while it sends pages. The primary then replaces it at once, and otherwise keeps it.

**Cost.** A command takes 6 s longer to give up on a dead bucket. A store that takes over 2 s for every batch has the two backups take turns, which can double the writes.

**What was left.** [Two lost disks still called for a base](two-lost-disks-called-for-a-base.md).

**Test.** `test_a_restore_repeats_requests_that_fail_in_passing`, `EndsABaseInAStoreThatRefusesEachWriteTwice` and `KeepsWithinTenSecondsWhenItsSenderStalls`.
