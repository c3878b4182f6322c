# A restore of a restored VM did nothing

Found by a tester (a model), with `restore-of-a-restored-vm-does-nothing`.

**How it showed.** It exited with 0, put the old labels back and started the damaged VM.

**Cause.** So that a repeat could go on, the command passed over the backups of VMs that the cluster had. It then took itself for a repeat of the first restore, and did each step again.

**Fix.** With `--at`, a name means the VM that had it then. The primary also says whether a copy has ever been started, which is the last step. A repeat leaves such a copy alone and says so, and fails if it has been stopped again.

**Cost.** A copy that is started by hand in the middle of a failed restore gets no labels or hostnames from a repeat.

**What is left.** The very same command, with the copy still running, cannot be told from a repeat. It exits with 0, and says that it left the VM as it is. A primary of 0.5.0 does not say whether its VM has run.

**Test.** `test_a_restore_never_touches_an_earlier_copy_that_has_run`.

A drill never counts as started, so a repeat still called it restored. One that runs is now left as it is too: `test_a_repeated_drill_says_that_it_has_run`. One that has been stopped again is not recognised.
