# A failed apply ran a finished job again

Found by the tester `services`, a model, with the case `failed-apply-runs-a-finished-job-again`. A job had paid and exited with 0. The next file had a mistake, its program failed the
rehearsal, and the bank then had the old payment twice.

**Cause.** Going back restarted every marked VM, changed or not, and a host took going back to the present release for a no-op only while the program ran.

**Fix.** A rollout leaves alone a VM that still has its marked release. A kept release now records that it had finished, and going back to it loads it as ended, so a repeat of
`vm restart --release N` pays nothing either. New sizes alone no longer restart a finished job.

**Wrong guess.** Treating a finished job as "down", so that it keeps the new release, only moves the payment: the operator applies the old file next, and that starts the old job. It is
still the best there is below level 6, where a host of 0.3.0 may be the primary.

**Cost.** `vm restart --back` does not run a job that had finished. A plain `vm restart` does.

**Test.** `test_a_job_that_has_finished_is_not_run_again` in `tests/test_apply.py`.
