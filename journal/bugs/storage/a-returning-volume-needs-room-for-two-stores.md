# A returning volume needs room for two stores

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `volumes`, a model. Case: `remount-needs-double-room`. It is open.

**How it shows.** A host has gone on in its bare folder, and its volume is mounted again, over half full. The host stays down until room is freed. If it is restarted meanwhile it starts empty, with its data under the mount.

**Cause.** `DataFolder::mend` sets the volume's old store aside on that volume, and then copies its own in. The API opens only once that has succeeded.

**What was tried.** In a prototype of about 20 lines, `mend` set the volume's old store aside and went on serving from the covered folder for as long as the volume lacked room.
The host came back, its VM was protected, `keel status` had no problem, and a write was confirmed with the third host dead. But `data_dir` led to no store, so a restart would have begun empty.
That write then had one copy that a start could find. A host that stays down confirms nothing, so the prototype was dropped.
It also had to list the folder by its descriptor. `PosixFileSystem::list` goes by the path, so for a covered folder it gives the volume's names.

**Why it stays.** A start cannot see under a mount, so a host may vote only once its store is on the volume. To leave the old store in place would let a restart run on it.
Deleting it would make room, but it may be somebody's backup. For the same reason a replica that does not fit on a late volume is not served from under it. That was not tried separately.

**Test.** `test_a_host_returns_when_its_volume_does_though_that_cannot_hold_two_stores`, expected to fail.
