# A store below a mount point had no guard

Found by a tester (a model), who tried to break the fixes of backups.

**How it showed.** With the share unmounted, hosts wrote a deletion's marks into a folder of the same name below the bare mount point. `name=*` later chose the deleted VM.

**Cause.** The guard asked only whether the store's own folder was a mount.

**Fix.** It finds the nearest mount above the store, and refuses while that is further up than it has been.

**Cost, and what is left.** One `statx` for each level. [A later fix](a-host-started-without-its-share.md) covers a host that starts with the share unmounted.

**Test.** `test_a_store_below_a_mount_point_learns_of_a_deletion_while_it_was_unmounted`.
