# A full disk kept its old store under the mount

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `disks`, a model. Case: `mount-over-a-full-disk`.

**How it showed.** Three hosts with full disks were given volumes. After a power cut with late mounts, a VM that had confirmed 21 answered 2.

**Cause.** Setting the originals aside needed a new folder. The failure was only logged, and the host went on.

**Fix.** If the folder cannot be made, the originals are renamed in place. `acknowledged` and `snapshot-*`, whose copies are durable by then, are deleted to make room in the directory.
If that fails too, as on a read-only disk, the host stays out of service and tries again each second.

**Cost.** That wait. A daemon cannot start on the full bare folder, so the case now stops there. With the start repeated after the mount, as systemd does, it passes on ext4 and XFS.

**What is left.** A daemon that is restarted during that wait cannot see under the mount, and the originals stay. That is the open `late-mount-over-own-copy`.

**Test.** `test_no_store_stays_under_a_mount_on_a_full_disk`. The wait was checked by hand, with an immutable directory.
