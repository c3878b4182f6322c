# A stopped VM lacks the mark of an old kernel

Found by the tester `runbook`, a model, with `upgrade-step-4-misses-stopped-vms`.

Still open, and no fix was tried. Only a runner reads the version of the kernel, so a VM that was stopped through the upgrade, or a copy that has not started, is marked only once it runs. The upgrade step also lacked `--program`, which is corrected.

Test, expected to fail: `test_a_vm_that_was_stopped_through_the_upgrade_is_marked`.
