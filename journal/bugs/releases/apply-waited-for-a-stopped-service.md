# `keel apply` waited for a stopped service

Found by the tester `apply`, a model. Case: `stopped-busy-service-cannot-be-applied`.

**How it showed.** A service was stopped while it paid. `keel apply` waited 31 s, exited with 5, said to try again, and left its label. Release 0.3.0 changed the VM, and so lost the outcomes.

**Cause.** The host rightly refuses to end a program that has yet to take an outcome. The command took that for a refusal that passes, but a stopped program takes nothing.

**Fix.** The command stops at the first such refusal, which says to start the VM. If it has changed no VM, it takes its labels off and exits with 3. Otherwise it exits with 1, and the rollout
stays unfinished, since the release is not at fault. The same holds for a stopped VM with a request open. The host still answers 429, so that going back keeps the label until it can be done.

**Cost.** None that is new: such a VM must be started before it is changed.

**Test.** `test_a_service_that_was_stopped_while_it_paid_is_refused_at_once`.
