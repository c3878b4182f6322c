# A program started on an owed list that nobody had acknowledged

**Found by** a tester (a model). Cases: `failed-restart-pays-an-owed-swap-again`, `going-back-from-a-reconciler-pays-twice`,
`repeated-restart-and-failover-skip-the-hold`, `restart-policy-pays-an-owed-swap-again`, `rolling-upgrade-lifts-a-hold`.

**How it showed.** A queued payment was made twice: after a crash, after a new program was killed for starting slowly, after going back from a release
that reconciles, and after a failover to a host of 0.4.0.

**Cause.** The hold was set by one event, a collection in two phases of a restart, and cleared by two others. Every other way to the next program
missed it.

**Fix.** Whether a program may start now follows from the list and from its own release alone. A held program is not run even to be given SIGTERM.
Below level 7 a restart that would need the hold is refused, and if the old program comes to be owed something only as it ends, no other is loaded.
One entry still holds nothing: that for the later swaps of a kernel before 0.5.0, once an operator has answered for it and a restart has ended it.

**Cost.** A restart policy now waits for an operator whenever a crash leaves an outcome owed, unless the release declares `reconciles`. Tests that
crash such a program declare it.

**Test.** tests/test_hold.py, and tests/upgrade/test_new_kernel.py.
