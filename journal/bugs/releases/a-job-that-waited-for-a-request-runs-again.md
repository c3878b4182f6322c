# A job that has waited for a request runs again

Found by a developer, a model, as what [an earlier fix](a-worker-stayed-down-unreported.md) left. It is open.

**How it shows.** A job with no port waits for a request, pays, handles a restart's SIGTERM and exits with 0. The restart is taken back, and the job runs and pays again.

**Cause.** A program that has ever waited for a request counts as a server, which stopped only because of the signal.

**What was tried.** Two changes of one line each in the runner. Each was run with the 13 restart and rollout tests whose names have `sigterm`, `a_server`, `a_worker` or `a_job`.

| Attempt | The job | Servers that stayed `exited` on going back |
|---|---|---|
| Doubt every program that has made a swap, as workers are doubted | Paid once | Both cases of `test_a_server_that_sees_sigterm_without_taking_it_runs_again`, and `test_a_server_that_is_slow_to_stop_runs_again` |
| Doubt one that has not waited for a request since its last swap before the signal | Paid once | Both cases of the first of those |

The second was also given all 135 restart and rollout tests, on a busy machine. That run was cut off after 119, with three failures whose names it had yet to print. So one failure is unexplained.

**Why it stays.** Both were undone. The first leaves an ordinary server down after a rollback. The second spares a server that is back at its wait, but not one that is doing something else after a swap.
By its rule, a job that waits once more after paying would still run again. The test's job and the server that stayed down both wait, swap, idle until the signal and exit with 0.

**Test.** The case `await-request` of `test_a_job_that_handles_sigterm_and_finishes_regardless_does_not_run_again`, expected to fail.
