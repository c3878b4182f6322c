# A worker stayed down unreported, and a prompt job paid twice

Found by the tester `books`, a model. Case: `a-periodic-worker-stays-down`. Both are what [an earlier fix](job-that-handled-sigterm-ran-again.md) left.

**How it showed.** A worker that took over a second to stop stayed `exited` when its rollout went back, while `keel apply` said that every VM ran. A job that finished within a second of its SIGTERM paid again.

**Cause.** A second's delay decided which of the two a program was, and the guess was reported as a fact.

**No rule can run the one and spare the other.** Take a program that swaps, sleeps until the signal, sleeps for any time and exits with 0. It is a worker if its author meant that swap as one round of many, and a job if not.
Its calls are the same. Nor does `on-failure` tell them apart, since it suits both.

**Fix.** No time is measured. Such a program is never run again unasked, and its release is marked as in doubt. The VM's reason says so, `keel vm restart` exits with 3, and `keel apply` names the VM and exits with 1.

**Cost.** A worker that only swaps, handles SIGTERM and lacks the policy `always` now stays down on going back however promptly it stops, where 0.3.0 ran it. So it does when an apply only grows it. The operator must restart it.

**What is left.** A job that has waited for a request counts as a server, and runs again. To doubt those too would leave down every server that has made a swap. [Two attempts](a-job-that-waited-for-a-request-runs-again.md) failed.

**Tests.** `test_a_job_that_handles_sigterm_and_finishes_regardless_does_not_run_again`, whose last case is expected to fail, `test_a_worker_that_a_failed_restart_leaves_in_doubt_is_reported_and_can_be_run`
and `test_a_worker_runs_again_when_its_rollout_goes_back_or_is_named_as_down`. The last two replace a test that demanded that the worker run.
The guest of `test_a_server_that_sees_sigterm_without_taking_it_runs_again` now waits for a request, as a server does.
