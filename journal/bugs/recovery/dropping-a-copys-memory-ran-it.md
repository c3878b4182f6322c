# Dropping a copy's memory ran its program

**Found by** a tester (a model). Cases: `dropping-a-copys-memory-runs-it-and-pays-twice`.

**How it showed.** After the runbook's block, a copy paid five requests that its original had paid. Its old program had saved them to the disk at
SIGTERM.

**Cause.** A restart of a stopped VM runs the old program so that it can end, and `--kill` only took effect if it could not.

**Fix.** With `--kill`, the program of a copy that has never started is ended without running. A VM that is held after a forced recovery never runs
its program to end, and its restart needs `--kill`.

A tester then exported a VM in the middle of a restart (`a-copy-from-a-restart-runs-its-old-program`). The copy went on with that restart once it was accepted,
and so ran its program. An import now drops a restart that has not sent SIGTERM.

**Cost.** None.

**Test.** `test_dropping_a_copys_memory_does_not_run_its_program` in tests/test_hold.py.
