# A given-up call still waited at the called VM, and ran twice

Found by a tester (a model), who followed the manual's steps for a stuck ledger.

**How it showed.** `--as not-sent --without-proof` was accepted while the call was queued at the stopped ledger. That later booked both the call and its retry.

**Cause.** Only a copy's calls were checked with the callee. Before `--give-up`, a VM's own call could not be in doubt while it was queued.

**Fix.** Each `not-sent` for a call to a VM asks that VM, and is refused if it has the call or has answered it. If it has not heard of the call, it first commits that number as turned away,
so a request that is still on its way never runs.

**Tests.** `test_not_sent_is_refused_while_the_call_waits_at_the_other_vm`, and `CallingVm.ACallThatIsResolvedAsNotSentDoesNotRunWhenItArrives`.

**Cost.** `not-sent` needs the called VM to have a primary of this release, unless it has been deleted.
