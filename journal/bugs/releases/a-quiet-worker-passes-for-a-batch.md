# A quiet worker passes for a batch

**Found by** a tester (a model).

**How it showed.** A release with no request and no swap was refused a new secret, which 0.5.0 allowed.

**Cause.** Clients are counted for each release, but swaps for the whole life of the VM.

**Fix.** None at first. Noting each release that pays with no request open passed in a trial, which has had no second reader and no run of the whole suite.

**Later.** [Clients no longer count](../../decisions/releases/jobs-by-default.md), which ends this.

**Test.** `test_a_quiet_worker_gets_a_new_secret_and_an_earlier_file_once_it_is_declared`.
