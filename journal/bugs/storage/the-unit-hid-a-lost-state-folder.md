# Under the systemd unit, a lost state folder was not written back

Found by the tester `runbook`, a model. Cases: `deleted-state-folder-is-never-written-back`, `an-unmount-is-not-noticed-under-the-unit`.

## How it showed
`/var/lib/keel` was deleted on a VM's three running hosts, and made again. The hosts could not write to it, would not stop, and a reset lost the VM.
If it was a volume and was exchanged for another, they noticed nothing, and the VM had no replica after their next start.

## Cause
`StateDirectory=` under `ProtectSystem=strict` gives the server a bind mount of its own. That kept the old volume, and went with a deleted folder. No
test had run a disk fault under the unit.

## Fix
The unit makes the folder before it starts the server, and leaves `/var/lib` writable. Only `/var/lib/keel` there belongs to the user `keel`.

## Cost
systemd no longer changes the owner of all that is in a state folder which belongs to another user.

## Test
`test_the_state_folder_is_writable_and_no_mount_of_the_servers_own` in tests/test_unit.py reads the unit. tests/systemd/inside deletes the folder
under a real systemd, and hung without the fix.
