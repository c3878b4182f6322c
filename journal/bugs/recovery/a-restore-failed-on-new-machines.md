# A restore failed on new machines

Found by the tester `runbook`, a model, with `restore-fails-on-a-new-machine`.

The block of the runbook needed `/var/lib/keel`, which only a first start makes, and left the new members disabled. It now installs each folder, makes that directory and enables the unit.

Test: `test_restoring_the_lease_store_on_new_machines`.
