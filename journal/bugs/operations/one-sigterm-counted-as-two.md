# One SIGTERM to the process group counted as two

Found by the tester `assumptions`, a model: `one-sigterm-to-the-group-is-a-crash`.

**How it showed.** VMs failed over where they should have been handed over.

**Cause.** keeld got the signal itself and again from its supervisor, and a second one ends it at once.

**Fix.** Signals within a second of the first are the same request.

**Cost.** An impatient operator waits that second.

**Test.** `test_a_signal_that_the_supervisor_repeats_counts_once` in tests/test_signals.py.
