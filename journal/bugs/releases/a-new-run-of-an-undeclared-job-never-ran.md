# A new run of an undeclared job never ran

**Found by** a tester (a model).

**How it showed.** `keel apply` advised `kind = "job"` and a new `run`. With those it ran nothing, used the name up, and exited with 0.

**Cause.** A file that declares a job names the run that it has had, so that adding a kind pays nothing twice. The advice overlooked that.

**Fix.** The advice for an undeclared job begins with `keel vm set`. If the present release was loaded and not run again, such a file can mean either,
and is refused with both ways out. Running the job was rejected: an operator who had changed a secret, and later only declared the job, would pay
twice.

**Cost.** One more command in that case.

**Test.** `test_an_undeclared_job_that_was_not_run_again_uses_up_no_run` in tests/test_apply_jobs.py.
