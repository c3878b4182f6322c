# An upgrade began a batch again

**Found by** a tester (a model), with `upgrade-step-6-pays-a-batch-twice`.

**How it showed.** The changelog said to restart every VM with an old kernel, and only then to declare jobs. An unfinished batch paid again from its start.

**Cause.** 0.4.0 had no kinds, so nothing refused the restart.

**Fix.** The steps change places. A restart is also refused if it would begin the same undeclared program again, and that has an old kernel, has made swaps, and has no port or client.
At first any restart policy exempted it, and a tester (a model) had a batch with `on-failure` paid twice. Now only `always` does, under which a batch would run again anyway.

**Cost.** Such a worker needs `--kind worker` first.

**Tests.** tests/upgrade/test_old_batches.py.
