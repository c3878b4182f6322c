# A starved host undid an operator's move

Found by its developer, a model, on reading the new [hand-over from starved hosts](../../decisions/failover/starved-hosts.md). It was never released.

**Cause.** Any claim ends a move. A starved host handed the VM to a backup while the copy for `keel vm move --to` was still under way, so the VM never got there. It would have begun a rehearsal again too.

**Fix.** A VM that is only slow waits for its move, its restart or its change of members. That costs it those seconds on the starved host.

**Test.** `Starvation.AnOperatorsMoveIsNotUndone`, which fails without the fix.
