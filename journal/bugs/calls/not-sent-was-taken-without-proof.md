# `not-sent` was taken for calls that had run

Found by a tester (a model), with `a-deposed-primarys-2xx-is-never-reported`, `answered-vm-call-is-resolved-as-not-sent`, `not-sent-is-accepted-for-a-call-in-the-ledgers-inbox`.

**How it showed.** The operator resolved a call as not sent, and its retry paid again.

**Cause.** A primary forgot an answer once its guest had taken it, though the checkpoint never committed. Only the last sender's report counted.
A VM's response over the limit left no status. And a copy has no senders, though its original's calls may wait in the callee's inbox.

**Fix.** A primary keeps each answer until its checkpoint commits, and a success of any sender counts. A response over the limit shows that the call ran.
A copy asks the callee, and refuses if that has the call, has answered it, or could still get it from the original.

**Cost.** A copy's calls to a VM cannot be resolved as not sent while that VM has no primary.

**Tests.** `CallOutcomes.APrimaryThatIsCutOffReportsWhatItsGuestHadTaken`, `test_a_call_that_another_vm_has_answered_was_sent` and `test_a_copy_asks_the_callee_about_its_originals_call`.

**What the first fix missed.** A second tester (a model) found this. A callee that had forgotten a call counted as never having run it. See `test_a_copys_call_counts_as_sent_once_its_callee_has_forgotten_it`.
`not-sent` was also accepted after `vm abandon`, while the callee's program still handled the call, and when the only host that had the answer had crashed.

**Second fix.** The check had asked only whether anything could still be sent. It now asks for proof. Each sender of a call is marked once its report has come, and all must be.
For a call to a VM, only the callee's word that it never ran it counts, from the very VM to which the call was bound. A copy or a recovered VM has no proof for an HTTPS call.
Writing each answer to the sender's own disk was considered, but a crash can come before any write.

**Its cost.** Without proof, the operator must add `--without-proof`. That includes calls that a host of 0.5.0 put in doubt. Refusing for good was considered,
but `sent` would then be the only way on, and a retry would be told that a payment was made which never was.
A reported attempt with no answer may still have run, and there the operator's question to the receiver remains the only check.

**Its tests.** The last four of tests/test_call_responses.py, and `CallOutcomes.ALateReportOfNoAnswerAllowsNotSent`.

**What the second fix missed.** A third tester (a model) found that a 201 with a cut body was only in the holder's memory, and a move during the resend lost it. It is now in the call's record, and is what a leaving
holder reports. A late report of another 3xx is no proof either. See `test_a_201_is_remembered_through_a_move`.
