# An upgrade moved HOME, and ran a job again

**Found by** a tester (a model). Cases: `an-upgrade-moves-home-and-runs-a-job-again`.

**How it showed.** After an upgrade from 0.5.0, an unchanged file ran a finished job of an image again. No release had this.

**Cause.** Another fix gave it the `HOME` of its `KEEL_USER`, and a new variable counted as new work.

**Fix.** `HOME` no longer counts, just as the user does not.

**Cost.** A job that differs only in `HOME` needs a new `run`. `apply` says that it did not run it.

**Test.** `test_a_new_secret_runs_no_job_again` in tests/test_apply_jobs.py.
