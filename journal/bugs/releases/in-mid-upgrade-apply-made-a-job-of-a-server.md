# In mid-upgrade, apply made a job of a server

**Found by** a tester (a model), with `in-mid-upgrade-apply-turns-a-tcp-server-into-a-job`.

**How it showed.** An unchanged file with `listen` and no `kind` was applied while its VM was on a host of 0.7.0. The server became a job, and stayed down after going back.

**Cause.** [The fix for batches that listen](a-finished-batch-that-listens-ran-again.md) left the mark to the host, at any level. An old host sets none. To be taken for a job had seemed the safe side.

**Fix.** Below level 10, `keel` declares such a program a worker, as 0.7.0 did.

**Cost.** One more request for such a file. Until the level has risen, a finished batch that listens needs `kind = "job"`.

**Tests.** tests/upgrade/test_release_level.py.
