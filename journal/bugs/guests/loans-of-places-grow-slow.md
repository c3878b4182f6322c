# Loans of places grow slow

**Found by** a tester (a model).

**How it showed.** With a call back queued among 40 calls that waited for its caller's lock, 3 of 60 requests were answered in 80 s.

**Cause.** To keep loans from using up a service's memory, each waits a second longer than the last. Only the latest call is offered, so all later ones must get in first.

**Fix.** Still open, and not yet tried.

**Cost.** None yet.

**Test.** tests/test_open_cycles.py, which is expected to fail.
