# A blocked standard error kept keeld from ending

Found by the tester `access`, a model: `known-d3-blocked-stderr-prevents-exit`.

**How it showed.** With a full pipe as its standard error, keeld stopped serving on SIGTERM and never exited.

**Cause.** At exit the logger's thread is joined, and it was stuck in a write.

**Fix.** Once the daemon has shut down, the last messages get 2 s.

**Cost.** Those messages are then lost.

**Test.** `test_it_ends_although_nobody_reads_its_standard_error` in tests/test_signals.py.
