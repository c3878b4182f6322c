# `not-sent` was taken for calls that had run

Found by a tester (a model), with `a-deposed-primarys-2xx-is-never-reported`, `answered-vm-call-is-resolved-as-not-sent`, `not-sent-is-accepted-for-a-call-in-the-ledgers-inbox`.

**How it showed.** The operator resolved a call as not sent, and its retry paid again.

**Cause.** A primary forgot an answer once its guest had taken it, though the checkpoint never committed. Only the last sender's report counted.
A VM's response over the limit left no status. And a copy has no senders, though its original's calls may wait in the callee's inbox.

**Fix.** A primary keeps each answer until its checkpoint commits, and a success of any sender counts. A response over the limit shows that the call ran.
A copy asks the callee, and refuses if that has the call, has answered it, or could still get it from the original.

**Cost.** A copy's calls to a VM cannot be resolved as not sent while that VM has no primary.

**What is left.** A host whose daemon has died cannot report. There the operator's question to the receiver is the only proof.

**Tests.** `CallOutcomes.APrimaryThatIsCutOffReportsWhatItsGuestHadTaken`, `test_a_call_that_another_vm_has_answered_was_sent` and `test_a_copy_asks_the_callee_about_its_originals_call`.

**What the first fix missed.** A second tester (a model) found this. A callee that had forgotten a call counted as never having run it. See `test_a_copys_call_counts_as_sent_once_its_callee_has_forgotten_it`.
Still open: `not-sent` is accepted after `vm abandon`, while the callee's program may still handle the call. See `test_an_abandoned_call_that_still_runs_was_sent`.
