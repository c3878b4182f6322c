# A host of 0.2.0 ran a program on the wrong files

Found by the tester `operator`, a model. Cases: `old-host-runs-a-half-switched-root` and `old-host-runs-the-files-of-a-failed-release`.

**How it showed.** After a crash in `vm restart --root`, a host of 0.2.0 served with 2,901 of 3,000 files missing, and the command exited 2. With no fault, a failed
restart of an `exited` VM left the failed release's files for such a host to run.

**Cause.** Both left it to the next kernel to finish or undo a switch of releases, which the kernel of 0.2.0 cannot.

**Fix.** The kernel marks each epoch in which it switches. Below level 5 the holder keeps the changes back from the first such epoch, and commits them in the checkpoint
that installs the program. A failed restart of an ended program runs the old release's kernel just until its files are back. A repeat that a host of 0.2.0
refuses for its `root` is reported as unknown.

**Cost.** Below level 5, a switch that changes over 64 MiB of folders and inodes fails, and asks for `raise-level`. Each start of a program with a root cuts one more epoch.

**Tests.** `test_a_failed_restart_of_an_ended_program_leaves_its_own_files` and `test_no_checkpoint_has_half_a_switch` in `tests/upgrade/test_restarts.py`.
