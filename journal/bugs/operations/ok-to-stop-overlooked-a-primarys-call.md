# `ok-to-stop` overlooked a primary's open call

Found by a tester (a model).

**How it showed.** It allowed the stop of an undrained host whose VM had a slow call open at an outlet without keys. The call ended in doubt.

**Cause.** It looked only at the calls of VMs that had left the host.

**Fix.** Each holder reports its attempts without keys, and the command refuses while there are any.

**Cost, and what is left.** A host that is busy with such calls must be drained first, as the runbook does anyway.

**Test.** `test_the_old_holder_passes_an_outcome_on_and_may_not_stop_before`.
