# An apply ended jobs that nobody had named

**Found by** a tester (a model), by reading.

**How it showed.** `--prune` deleted an unfinished job without `--kill`. A rollout with `--kill` that failed also killed the job that it had just started.

**Cause.** The check for unfinished jobs looked only at restarts, and going back used the options of going forward.

**Fix.** The plan and the delete both check. Going back ends a job only with `--abort --kill`.

**Cost.** Such a rollout stays unfinished until its job ends.

**Tests.** The last two of tests/test_apply_jobs.py.
