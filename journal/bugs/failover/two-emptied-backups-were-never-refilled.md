# Two emptied backups were never refilled

Found by the tester `core`, a model, with `two-emptied-backups-never-refilled`.

**How it showed.** Both backups returned with empty disks beside a primary that had run on. The VM stayed paused, although the runbook says that it goes on.

**Cause.** Members change one at a time, with a majority of the old ones, and only one was left.

**Fix.** Once both hosts have answered with new replicas and those are filled, the primary makes the forced recovery itself. It loses nothing: its own log is durable and has all that it ever cut, and the swap fails if another generation has been claimed.

**Cost.** The guest is started again from its last checkpoint, as in a failover. If the lease store fails just then, the VM waits for `vm recover` as before.

**Test.** `test_a_primary_that_has_run_on_refills_two_emptied_backups`.
