# An unmounted volume kept its old store

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `disks`, a model. Cases: `unmount-then-reboot`, `unmount-remount-late`.

**How it showed.** After `umount -l` under three hosts, they went on in their bare folders. The next boot mounted the volumes, and a VM that had confirmed 21 answered 2.

**Cause.** Originals are set aside only if they have been mounted over. The bug is open.

**A failed attempt.** Once the copy was durable, the originals on an unmounted volume were set aside too. To spare a shutdown that unmounts first, the host waited 3 s, and set the copy aside instead if it was stopped meanwhile.
The VM then paused and did not go back. But the tester `unmounts`, a model, found four regressions:

- `runbook`: hosts that started empty were refilled with other VMs, and the runbook's second unmount then set the real stores aside.
- `unreadable-then-unmounted`: while reads failed, the copy was filled with zeros, and the good originals were set aside in its favour.
- `dead-disk`: nothing can be renamed on a dead disk, so its host stayed down after the disk was replaced.
- `undo-then-restart`: a stop just after a mistaken tmpfs was unmounted left the store on that tmpfs, and set the only copy aside.

The attempt was undone, with no time left to mend it. The old bug takes an unmount under all three of a VM's hosts, whereas `dead-disk` takes one ordinary repair.
The [fix for a full disk](a-full-disk-kept-its-old-store-under-the-mount.md) stays.

**Not tried.** The same change, with these four: count an unmounted store as covered when another comes; keep the originals if a block could not be read; go on if the unmounted volume cannot be written;
and set the copy aside only if the daemon started on that volume.

**Tests.** `test_a_store_that_was_unmounted_does_not_return_at_the_next_boot` and `test_a_shutdown_that_unmounts_the_volumes_first_leaves_the_stores_on_them`, both expected to fail.
