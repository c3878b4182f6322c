# A program counted as up before it was loaded

Found by the tester `leads`, a model. Case: `going-back-passes-before-the-program-has-run`.

**How it showed.** `vm restart --back` between releases that differ in 8,000 files exited 0 and ended a working program, although the release before failed in its first instant.

**Cause.** `--up-after` and `--start-within` counted from the runner's start, and going back switches the files inside the kernel's start.

**Fix.** The kernel marks each epoch in which it switches files, and both clocks start again at such an epoch, in a rehearsal and in the real start. A single signal
for "loaded" would not do: a later holder could not tell whether it had been given, and a kernel of 0.3.0 never gives it.

**Test.** `test_the_time_that_files_take_to_switch_is_not_the_programs` in `tests/test_restart_ends.py`.
