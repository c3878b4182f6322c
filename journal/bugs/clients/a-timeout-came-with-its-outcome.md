# A timeout came together with its outcome

Found by the tester `tally`, a model. Case: `first-timeout-with-its-answer`.

**How it showed.** After `vm stop` and `vm start`, a restart ended a Go service in its pause between two tries: 22 payments were unbooked in 34 restarts. A failover did the same.

**Cause.** At a resume the outcome and the overdue timeout come together. The kernel has answered, so it sees no caller leave, and it doubts an answer only once it has seen a retry.

**Fix.** The host knows when it resumes a guest with a swap open. For 4 s from then, which is the kernel's patience for a first retry, a restart does not end that service.

**Not chosen.** To doubt every slow answer for 4 s would refuse all restarts beside a bank that takes a second.

**Cost.** A restart in those 4 s holds requests until they are over.

**Still open.** The host does not commit this doubt, so a second stop, move or failover within the pause ends it.

**Test.** `test_a_call_that_timed_out_during_a_stop_is_made_again_before_a_restart`. Its case with a second stop is expected to fail.
