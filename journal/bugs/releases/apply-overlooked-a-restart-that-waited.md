# An apply overlooked a restart that waited for a start

Found by the tester `tally`, a model. Cases: `apply-at-stopped-graceful`, and `jobs` with `twice`.

**How it showed.** A stopped VM's old program needed a swap to end. `keel apply` said that every VM had gone back, and an apply of the old file found nothing to do.
`vm start` then started the withdrawn release. A job sent all of its 100 instructions twice.

**Cause.** The host answers such a restart with an error, but keeps it for the VM's start. The command took that for the release's failure, and its plans looked only at the old program.

**Fix.** That answer leaves the rollout unfinished, with exit code 1 and its labels. A VM with such a restart never counts as being on its release:
a plan, or going back, replaces the restart. A job that finishes in its grace is then not run again.

**Not chosen.** To cancel the restart: its `SIGTERM` may be committed, and the manual of 0.3.0 says that it goes on.

**Cost.** Every apply of that VM exits with 1 until it has been started. A job that outlasts its grace is killed and started afresh, as in any restart.

**Tests.** `test_a_restart_that_waits_for_a_start_leaves_its_rollout_unfinished` and `test_a_stopped_job_whose_rollout_is_taken_back_runs_once`.

**Still open,** found by the tester `parked`, a model, with `parked-job-twice`. The old program from a file of another name is a new release, so the job ends and then runs again. No fix was tried.
The case `renamed` of `test_a_stopped_job_whose_rollout_is_taken_back_runs_once` is expected to fail.
