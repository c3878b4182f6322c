# A recovery could give up more than its dry run showed

The tester `revoke`, a model, found it with `test_recover`.

**How it showed.** The dry run offered a survivor that lost nothing. That host then froze, and `--accept-loss` went on from a staler one: 5 confirmed replies were lost.

**Cause.** The second command plans afresh, and consent was tied only to the generation.

**Fix.** The lease store keeps the last plan that was shown, and a recovery from a staler log is refused. Only a new dry run lowers that mark. The plan that `--accept-loss` fetches
carries a header that keeps it from doing so, so a repeat is refused too. The runbook's commands are as they were.

**Not chosen.** To refuse a host that was heard a moment ago only moves the loss to the operator who reads slowly. To ask that every silent host be declared lost, or that the operator name the plan,
breaks every script that follows the released runbook.

**Cost.** A plan needs a read and a write of the lease store, and leaves one small key for each VM's name.

**What is left.** The mark is the cluster's, so one operator's dry run lowers it for another. The `keel` of 0.3.0 sends no header, so its `--accept-loss` counts as a dry run too. A host of 0.3.0 keeps no mark.

**Test.** The frozen cases of `test_a_good_disk_that_comes_back_after_an_old_one_is_recovered_from` in tests/test_old_disks.py.
`test_a_worse_plan_that_another_operator_was_shown_is_no_consent` is expected to fail. It passes without the other operator's dry run.
