# A finished batch that listens ran again

**Found by** a tester (a model), with `a-finished-batch-with-a-listen-rule-pays-again`.

**How it showed.** A batch with a status port had exited with 0. `--back` paid it again, and so did more memory in its file.

**Cause.** `keel` stored `--listen` as `kind = worker`, which always runs again.

**Fix.** The host notes the rule in a variable of its own, `KEEL_LISTENS`. That makes the program no job, and no declared worker. A new value of the kind would have made a host of 0.7.0 refuse restarts.

**Cost.** It waits for level 10. A VM from before that cannot be told from a declared worker, until its file is applied or it gets `--kind none`.

**Tests.** `test_what_runs_again_when_the_vm_returns_to_it`, which has each kind against each way back, and `test_more_memory_does_not_repeat_a_finished_batch_that_listens` in tests/test_starts.py.
