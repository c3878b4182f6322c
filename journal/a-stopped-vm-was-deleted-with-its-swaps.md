# A stopped VM was deleted with its swaps while the bank hung

Found by the tester `witness`, a model. Case: `delete-drops-a-stopped-vms-swaps-while-the-bank-hangs`.

## How it showed
`vm stop` and then `vm delete`, within 8 s of the bank falling silent, exited with 0 and dropped a committed payment.

## Cause
The check counted a stopped VM's swaps only once its stream had failed twice. That was meant to exempt a copy that has never started.

## Fix
Such a copy is now told by its stream needing no check. Deleting a running VM still drops its swaps, as the manual has always said.
The tester `gates`, a model too, then showed that the delete passed once the VM's hosts had rebooted, since a paused VM reports no streams
(`a-stopped-vm-is-deleted-with-its-swaps-after-a-reboot`). A stopped VM with no primary now needs the option. One that has exited cannot be told from a running one while it is paused.

## Test
`test_a_stopped_vm_is_not_deleted_with_swaps_that_a_hung_bank_has_yet_to_fail` in tests/test_calls.py.
