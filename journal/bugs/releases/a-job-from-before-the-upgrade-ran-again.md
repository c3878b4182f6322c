# A job from before the upgrade ran again

**Found by** a tester (a model).

**How it showed.** After an upgrade from 0.5.0, the file of a job from two releases back paid again.

**Cause.** 0.5.0 kept only two releases, and work that was not known counted as never run.

**Fix.** A VM notes up to which release it knows its work. If one is missing, the precedent is `unknown`, and `keel apply` asks for a `run`. Nothing
in the VM's state could tell what that release was.

**Cost.** On such a VM every new job needs a `run`, for good. Services and workers are as before.

**Test.** `test_a_job_that_ran_before_the_upgrade_does_not_run_again` in tests/upgrade/test_old_batches.py.
