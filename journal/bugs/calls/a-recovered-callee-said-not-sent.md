# A callee that was recovered by force said that a call never ran

Found by reading.

**How it showed.** A VM ran a call, lost that commit in a forced recovery, and turned the resend away. The program got 503 `not-sent`, and would pay again. A copy's operator could
likewise resolve such a call as `not-sent`, on the callee's word.

**Fix.** An operator always needs `--without-proof` for a call to a VM. A refusal counts only while the lease store shows the generation that the callee had when the call was first sent.

The first plan was a doubt whenever an earlier attempt may have arrived. That is wrong in both directions. The router repeats a request within one attempt, so even the first can
reach the callee before and after a recovery. And a call that waits 15 s in a full ring has had two attempts with no fault at all, so plain refusals would have needed an operator.

**Tests.** `CallingVm.ACalleesNotRun*`, and `test_a_callee_that_knows_nothing_of_a_copys_call_gives_no_proof`.
