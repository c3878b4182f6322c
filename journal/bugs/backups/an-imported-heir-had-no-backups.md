# The runbook's export and import ended a VM's backups

Found by a tester (a model).

**How it showed.** With `select = "tier=prod"`, a copy that replaced its original was never backed up, and a later restore exited with 0 without it.

**Cause.** An import gives no labels, and nothing said so.

**Fix.** `accept --replace` gives a copy that has no labels those of its original's record, and its preferred site. The import does not, or a copy that is made only to be looked at would be among the VMs of every selector.

**Cost, and what is left.** An original in another cluster has no record here. The import and the runbook then say to set the labels.

**Test.** `test_a_copy_that_replaces_its_original_gets_the_labels_that_backups_choose_by`.
