# A first run repeated or skipped a worker's batch

**Found by** a tester (a model), with `upgrade-step-3-pays-a-batch-with-a-policy-twice` and `a-first-run-and-a-new-secret-pay-a-finished-batch-again`.

**How it showed.** A finished batch that was `on-exit`, or had a restart policy, got its first `run`. With any other change it was paid again, and with none the new run was skipped. Both exited with 0.

**Cause.** The guard asked whether the VM was a job now, and not whether it would be one. `keel vm set --run` refused a program with a policy.

**Fix.** A first `run` for the same program and arguments is refused for any program without a port, by the plan and again by the holder. Only `keel vm set --run` names the past run. It ends the policy, and accepts the name that the release had before it became a worker.

**Cost.** To turn a worker into a job takes `keel vm set --run` once.

**Replaced tests.** In `test_a_named_run_starts_once_whatever_else_changes`, a file named the past run. That step now expects the refusal, and then names the run with `keel vm set`.

**Tests.** `test_a_first_run_needs_a_name_for_the_past_one_whatever_its_kind` and `test_a_file_that_drops_its_run_can_be_taken_back` in tests/test_starts.py.
