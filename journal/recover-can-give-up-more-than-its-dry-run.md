# A recovery can give up more than its dry run showed

The tester `revoke`, a model, found it with `test_recover`. It is open.

**How it shows.** The dry run offered a survivor that lost nothing. That host then froze, and `--accept-loss` went on from a staler one: 5 confirmed replies were lost.

**Cause.** The second command plans afresh, and consent is tied only to the generation.

**Why it stays.** The two commands share no state, and a host that has just frozen cannot be told from one that is gone. A fix has to make the operator name the plan,
which changes the command that the runbook gives. None was tried.

**Test.** The `frozen` half of `test_a_good_disk_that_comes_back_after_an_old_one_is_recovered_from`, expected to fail.
