# A returning volume needs room for two stores

Found by the tester `volumes`, a model. Case: `remount-needs-double-room`. It is open.

**How it shows.** A host has gone on in its bare folder, and its volume is mounted again, over half full. The host stays down until room is freed. If it is restarted meanwhile it starts empty, with its data under the mount.

**Cause.** `DataFolder::mend` sets the volume's old store aside on that volume, and then copies its own in. The API opens only once that has succeeded.

**Why it stays.** It came in the round's last minutes, and no change was tried. A check for room beforehand would not bring the host back, and a restart would then run on the stale store.
Deleting the old store would, but that may be somebody's backup. A fix has to go on serving from the covered folder.

**Test.** `test_a_host_returns_when_its_volume_does_though_that_cannot_hold_two_stores`, expected to fail.
