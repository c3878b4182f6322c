# `vm set` exited with 4 after a change

**Found by** a tester (a model), with `vm-set-exits-4-after-a-change`.

**How it showed.** With etcd down, it declared a job, failed at the site, and said that nothing was done.

**Cause.** It makes up to three calls, and gave the last one's error.

**Fix.** After a change it says what was done, and exits with 5, or with 1 if the next was refused for good.

**Cost.** None.

**Tests.** `test_vm_set_says_what_it_did_before_it_failed` in tests/test_jobs.py.
