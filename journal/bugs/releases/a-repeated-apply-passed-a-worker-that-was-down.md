# A repeated apply passed a worker that was down

Found by the tester `guest`, a model. Its script was lost.

**How it showed.** A worker stayed `exited` [in doubt](a-worker-stayed-down-unreported.md), and `keel apply` said so and failed. The same command then exited with 0, with the worker still down.

**Cause.** The command looked for doubt only in the VMs that it had marked itself.

**Fix.** It looks in every declared VM that no operator has stopped.

**Cost.** A job that really had finished fails each apply, until its VM is stopped or leaves the file.

**What is left.** The worker still stays down: `test_a_worker_that_takes_no_requests_runs_again` is expected to fail.

**Test.** `test_a_worker_runs_again_when_its_rollout_goes_back_or_is_named_as_down`.
