# An old client makes a worker of an old batch

**Found by** a tester (a model).

**How it showed.** The restart after the upgrade repeated a batch, since an earlier program of its VM had had a request.

**Cause.** The state of 0.5.0 does not say which program a client asked.

**Fix.** None yet. Refusing all such restarts would also stop ordinary workers, and has not been tried.

**Test.** tests/upgrade/test_open_old_batches.py, which is expected to fail.
