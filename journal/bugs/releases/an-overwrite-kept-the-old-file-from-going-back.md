# The old file could not take back an interrupted overwrite

Found by the tester `apply`, a model. Case: `old-file-cannot-take-back-an-overwrite`.

**How it showed.** A bad release overwrote a file that the guest had changed, and its apply was interrupted. The old file was then refused, since its root might bring back a paid batch, and the bad release went on. 0.3.0 went back.

**Cause.** The plan compared the old root with the bad release's files, and failed before the command could take that release back.

**Fix.** For a VM that an unfinished rollout has changed, that refusal waits. Going back returns the guest's own file, and the root is then compared again.

**Cost.** If the interrupted release serves, the root is still refused, but not by `--plan`. At first that [split the group](a-refused-file-split-a-group.md).

**Test.** `test_the_old_file_takes_back_an_interrupted_overwrite`.
