# A job that had been stopped still failed an apply

Found by the tester `payers`, a model. Case: `apply.py doubt`.

**How it showed.** An operator stopped a job [in doubt](a-repeated-apply-passed-a-worker-that-was-down.md), as the command advised. The next apply that changed the VM still exited with 1. A later job was then not run.

**Cause.** Only one of the three places that note a doubt heeded the stop. The advice did not say that the VM stays stopped.

**Fix.** All three heed it, and the advice names `keel vm start`.

**Cost.** None.

**What is left.** The apply that brings the next job does not name the VM as stopped, since its state was `exited`, and counts it among those that run their new program.

**Test.** `test_a_worker_runs_again_when_its_rollout_goes_back_or_is_named_as_down`.
