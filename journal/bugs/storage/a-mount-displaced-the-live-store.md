# A mount displaced the live store

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `salvage`, a model, with `late-mount-drops-the-live-store`. The tester `damage`, also a model, read the case of a stranger's store.

**How it showed.** Three hosts were rebooted in turn without their volumes, and each was refilled on its bare folder. When the volumes were mounted, each went over to its stale store, and the VM paused for good.
A host also took up another host's store that was mounted over its own, and exited.

**Cause.** [The fix for late mounts](a-late-mount-set-the-real-store-aside.md) gave way whenever the two stores shared no key. A refilled replica has a new key.

**Fix.** The folder now looks into both stores. It keeps its own if that has a stamped replica of a VM that the newcomer has too, or has any replica while the newcomer's root names another host. After giving way it
returns to its own store if that is uncovered again.

**Cost.** A field in the root, which older releases ignore. Where some VMs were refilled and others were not, the others' replicas are set aside with the newcomer, as a lost disk would be, but not deleted.

**Ruled out.** Two stores cannot share a key's name by chance: it is 64 random bits, or the checksum of a random key.

**Tests.** `test_volumes_that_are_mounted_once_their_hosts_have_been_refilled_displace_nothing`, `test_another_hosts_store_that_is_mounted_over_the_folder_is_not_taken_up` and `Folder.AStoreThatGaveWayIsTakenUpAgainWhenItIsBack`.
