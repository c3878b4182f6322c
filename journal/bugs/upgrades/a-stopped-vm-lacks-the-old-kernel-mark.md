# A stopped VM lacked the mark of an old kernel

Found by the tester `runbook`, a model, with `upgrade-step-4-misses-stopped-vms`.

**How it showed.** A VM that was stopped through the upgrade, or a copy that had not started, was marked only once it ran. The upgrade step also lacked `--program`, which is corrected.

**Cause.** Only a runner read the version of the kernel.

**Fix.** A primary that has no runner reads it from the memory image.

**Cost.** One page is read when a stopped VM gets a primary.

**Test.** `test_a_vm_that_was_stopped_through_the_upgrade_is_marked`.
