# A new secret left workers down, and an earlier file was refused

**Found by** a tester (a model). 0.5.0 did both rightly.

**How it showed.** Three undeclared workers exit with 0 at SIGTERM. A rollout of a new secret stopped all three, and started none. Such a worker also could not have a variable changed back.

**Cause.** [The memory of jobs](a-mode-or-a-secret-ran-a-job-again.md) took that exit for a finished job, whose work a secret does not change.

**Fix.** That exit counts for a job only if the VM has made swaps and has no clients. Any other program runs again in a release that differs, and is not remembered. For one that may be a batch,
the plan asks for a `kind` before it stops anything.

**Cost.** An undeclared worker that only makes swaps needs its `kind` for a new secret. An undeclared batch that has had a client, and is still running, counts as a worker, as it did in 0.5.0.

**Tests.** The last four of tests/test_apply_jobs.py. `test_a_new_secret_does_not_repeat_a_running_batch_that_has_had_a_client` is an expected failure: that batch pays twice.
