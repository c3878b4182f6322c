# A frozen runner kept its VM

Found by reading, and shown by the tester `record`, a model. Case: `known-frozen-runner-keeps-its-vm`.

A debugger held a primary's runner. The VM was silent for good, and showed as running and protected.

**Cause.** The daemon asked `waitid` whether the runner was stopped, which shows only a stop by signal. A debugger or a cgroup's freezer does not show there.

**Fix.** The daemon now asks what the runner is doing. A sound one sleeps on the futex that it shares with the daemon, waits for a page, uses the processor, or waits
for it. One that does none of these at three looks in a row, 250 ms apart, is killed, and the guest resumes from its last checkpoint.
A deadline on epochs was rejected: a guest that is idle, or starved by its neighbours, cuts none either.

**Cost.** One futex call for each running VM four times a second. It wakes nobody.

**Test.** `test_a_runner_that_a_debugger_holds_does_not_keep_its_vm`.

**Still open.** The freezer of cgroup version 1 defers the kill. A runner that waits for a page counts as sound, so [hung reads](../storage/hung-reads-silenced-a-guest.md) have a rule of their own.
