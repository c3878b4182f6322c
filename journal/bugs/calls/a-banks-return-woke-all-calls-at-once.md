# A bank's return woke all waiting calls at once

Found by a tester (a model), with 50 VMs of 1,000 open calls each.

**How it showed.** The host's main thread stalled, and a bystander fell from 150 payments a second to 3, for 4 s.

**Cause.** The first success ended every other call's wait in the same turn.

**Fix.** A host gives calls that have failed 5,000 slots a second at each outlet, for all its VMs together. New calls do not queue.

**Tests.** `Calling.TheCallsThatAnOutageHasHeldUpDoNotAllLeaveAtOnce`. The tester's load was not run again.

**Cost.** 50,000 waiting calls take 10 s to leave.
