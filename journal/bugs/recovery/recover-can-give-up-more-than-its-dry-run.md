# A recovery could give up more than its dry run showed

The tester `revoke`, a model, found it with `test_recover`.

**How it showed.** The dry run offered a survivor that lost nothing. That host then froze, and `--accept-loss` went on from a staler one: 5 confirmed replies were lost.

**Cause.** The second command plans afresh, and consent was tied only to the generation.

**The fix that failed.** In 0.4.0 the lease store kept the last plan that was shown, so that the runbook's commands could stay as they were. That guessed which plan the operator had read: one operator's dry run lowered the mark for another.

**Fix.** The dry run prints the plan's id, and `--accept-loss` needs it. The id is the survivor's stamp and checkpoint, with a check that also covers the VM's id and its last forced recovery.
The survivor's host compares it with the plan that it is about to carry out, so no host remembers anything, and `/keel/recoveries` is gone.

| Option | Why not |
|---|---|
| A hash of the whole plan, which must match | A paused primary can still add a checkpoint, and a better replica can return. Neither should send the operator round again |
| Include the generation | Hosts go on claiming a VM that they cannot run |

**Cost.** A script must pass the id on. A survivor on a host of 0.4.0 cannot check it, so that host must be upgraded first.

**Tests.** `test_a_worse_plan_that_another_operator_was_shown_is_no_consent`, and the frozen cases of `test_a_good_disk_that_comes_back_after_an_old_one_is_recovered_from`, in tests/test_old_disks.py.
The first used to accept with no id, and now requires a refusal with none, with the better plan's, and with a mistyped one. Other tests that recover a VM take the id from a dry run.
Five cases run `--accept-loss` with no id: `replicas-that-return-after-a-rebuild-are-ignored`, `known-k13-rebuild-beside-two-cut-off-hosts`, `halted-original-wedges-after-a-power-cut`,
`recover-refused-beside-a-non-member` and `recover-of-a-held-copy-never-returns`. All are right with a wrapper that passes the dry run's id on.
