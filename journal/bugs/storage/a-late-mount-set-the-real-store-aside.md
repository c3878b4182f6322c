# A late mount set the real store aside

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `assumptions`, a model, with `late-mount-sets-the-real-store-aside`.

**How it showed.** Hosts started before their volumes, and made empty stores in the bare folders. When the volumes came, each real store was moved to `set-aside-XXXXXX`, and the VM was gone.

**Cause.** `DataFolder::mend` always preferred the files that it had open.

**Fix.** It gives way to a store that has replicas and shares none with its own, if its own has none or has been mounted over. Neither destroys anything. To ask whether the store began empty in this process
would not do: the daemon may have restarted on the bare folder, and other hosts may have begun to fill it.

It then [gave way too readily](a-mount-displaced-the-live-store.md).

**Cost.** A VM that was created on the bare folders stayed under the mounts, until [replicas were moved](a-late-volume-hid-the-bare-folders-vms.md).

**Tests.** `test_volumes_that_are_mounted_late_keep_their_stores` and `Folder.AStoreWithNoReplicaGivesWayToOneThatComesLate`.
