# A paused VM was not exported if its primary was down

Found by the tester `operator`, a model. Cases: `paused-vm-with-dead-primary-is-not-exported`, `paused-vm-is-not-exported-after-a-restart`.

## How it showed
With the primary and one backup dead, `vm export` exited 4, although the third host had a whole replica.

## Cause
The command always asked the record's primary.

## Fix
For a paused VM it takes the freshest whole replica that answers.
A store that had restarted also refused, since a copy might have left parts of its log's tail in the images. Its root now says whether one did.
The export has the checkpoints that the host knew to be committed, so it may lack the last ones, as its warning says.

## Test
`test_a_vm_that_stays_paused_can_be_exported` in tests/test_import.py. `test_a_paused_vm_is_exported_from_a_host_that_has_restarted`, and `StoreTest.ARestartRefusesAnExportOnlyIfARepairHasLeftTheImagesMixed`.
