# A quiet worker passes for a batch

**Found by** a tester (a model).

**How it showed.** A release with no request and no swap was refused a new secret, which 0.5.0 allowed.

**Cause.** Clients are counted for each release, but swaps for the whole life of the VM.

**Fix.** None yet. Noting each release that pays with no request open passed in a trial, which has had no second reader and no run of the whole suite.

**Test.** tests/upgrade/test_open_workers.py, which is expected to fail.
