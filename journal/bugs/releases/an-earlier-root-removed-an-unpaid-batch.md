# An earlier root removed an unpaid batch

**Found by** a tester (a model), with `apply-without-whole-root-removes-an-unpaid-batch`.

**How it showed.** A batch was delivered, and taken out of the folder again. The next apply removed it from the VM, unpaid.

**Cause.** A root that equalled the one before was taken for a wish to go back.

**Fix.** That guess is gone, also for an older `keel`. Only a whole root and going back remove files.

**Cost.** Applying the old file leaves the files that the later one added.

**Tests.** `Release.TheRootOfTheReleaseBeforeRemovesNothing`, in place of the test that demanded the removal.
