# An old client makes a worker of an old batch

**Found by** a tester (a model).

**How it showed.** The restart after the upgrade repeated a batch, since an earlier program of its VM had had a request.

**Cause.** The state of 0.5.0 does not say which program a client asked.

**Fix.** None at first. Refusing all such restarts would also stop ordinary workers, and has not been tried.

**Later.** [Clients no longer count](../../decisions/releases/jobs-by-default.md), which ends this.

**Test.** `test_an_earlier_programs_client_repeats_no_batch`.
