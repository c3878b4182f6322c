# One refilled VM set a late volume aside

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `frames`, a model. Case: `late-mount-sets-aside-a-paused-vm`.

## How it showed
Three hosts started before their volumes were mounted. VMs with a quorum elsewhere refilled the bare folders. Each volume was then set aside as it was
mounted, with the only replicas of a VM that could not refill. It came with the fix for the opposite mistake, and was in no release.

## Cause
A host kept its own store if any one of the volume's VMs had refilled it.

## Fix
It keeps its own only if all have. Otherwise it takes the volume up, and [moves its own replicas into it](a-late-volume-hid-the-bare-folders-vms.md).

## Test
`test_a_late_volume_is_taken_up_for_the_vm_that_could_not_refill_the_folder` in tests/test_data_dir.py.
