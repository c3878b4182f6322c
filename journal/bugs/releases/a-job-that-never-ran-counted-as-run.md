# A job that never ran counted as run

**Found by** a tester (a model), with `a-job-that-never-ran-counts-as-run`.

**How it showed.** A stopped VM was given the run feb, and then a corrected one. Keel said that feb had crashed, and nobody was paid.

**Cause.** A run's name was used up when its program was loaded.

**Fix.** A job that ends before any epoch of it is recorded gives its name back, and its work is not remembered. Nothing can have seen it.

**Cost.** It waits for level 8.

**Tests.** `test_a_job_that_was_replaced_before_its_start_has_not_run` in tests/test_apply_jobs.py.
