# A destroyed log vouched for a suspect

Known from [an earlier fix](a-damaged-replica-is-not-gone.md), which made it a condition of the promises.

**How it showed.** With one member behind, the primary's disk went back and the backup's key was destroyed. The VM resumed without its last commits.

**Cause.** A replica with a lost log counted as the one disk that may fail, although it still said that its log had been longer.

**Fix.** It counts as absent, even under a new id. Two trusted members go on without it. Otherwise the VM pauses, and `vm recover` goes on.

**Cost.** This brings back [a pause that was once removed](../../decisions/storage/nonces-and-echoes.md#a-lost-log-that-held-up-a-takeover): a power cut that destroys the longest log needs an operator, even if that log's end was never committed.
The two cases can leave the same bytes, since no disk records a commit before its output leaves. [A log whose end can still be read](two-bad-bits-in-recent-logs.md) causes no pause.

The simulator met the pause in seed 70011425, where the only copy of an uncommitted checkpoint is lost before a power cut, and reported it as a failure.
Its operator now runs a forced recovery, but only if the audit's own account shows a destroyed log that had all that the others have. The run still fails if that loses a commit,
or if the VM does not answer within 3 s of it. It also fails on a pause beside a shorter log of unknown length, which Keel cannot tell from the longest.

**What is left.** An emptied disk shows no length. One of those beside an old disk looks just like one beside a power cut, after which the VM must resume.

**Test.** `test_an_old_disk_and_a_destroyed_log_undo_no_commit`. `Lives.ALogThatDamageHasTakenDoesNotHoldUpTwoSuspects` asked for the unsafe resume.
`Lives.TwoSuspectsNeedConsentToPassALongerLogThatDamageHasTaken` has its faults, and expects the pause and then a recovery that loses nothing.
