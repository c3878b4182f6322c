# A restart of 0.6.0 went back into a batch

**Found by** a tester (a model), with `a-restart-from-before-the-upgrade-goes-back-to-a-batch-and-repeats-it`.

**How it showed.** A restart that 0.6.0 had begun failed after the upgrade. It started the half-paid batch afresh, and three salaries were paid twice.

**Cause.** The restart's stored copy of the old release had no run, and that was taken to mean that it was no job.

**Fix.** The restart asks the declarations whether the release is a job. The same holds for a stored restart that was going back.

**Cost.** None.

**Tests.** `test_a_restart_from_before_the_upgrade_does_not_go_back_into_a_batch` in tests/upgrade/test_old_batches.py.
