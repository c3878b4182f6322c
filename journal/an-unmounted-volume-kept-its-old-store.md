# An unmounted volume kept its old store

Found by the tester `disks`, a model. Cases: `unmount-then-reboot`, `unmount-remount-late`.

**How it showed.** After `umount -l` under three hosts, they went on in their bare folders. The next boot mounted the volumes, and a VM that had confirmed 21 answered 2.

**Cause.** Originals were set aside only if they had been mounted over.

**Fix.** Once the copy is durable, and before anything runs on it, they are also set aside on a volume that was unmounted, or on any other device.
That alone would empty the volumes in a shutdown that unmounts first. So the host waits 3 s after an unmount, and if it is stopped before it has run on the copy, it sets the copy aside instead.

**Cost.** A host is out of service 3 s longer after an unmount. If a shutdown takes longer than that and the copy to reach the daemon, the store has moved, and the next boot starts empty.
With two hosts unmounted and rebooted, the VM now pauses too. Before, it went on, but only because two old copies voted.
The runbook has the way out.

**What is left.** In `unmount-then-reboot` the VM now pauses, so the case still fails. Its state is under the mounts, and it answers 22 once they are unmounted.
That is the open `late-mount-sets-the-real-store-aside`, with the volume mounted at the next start: a start cannot see under a mount.

**Tests.** `test_a_store_that_was_unmounted_does_not_return_at_the_next_boot` and `test_a_shutdown_that_unmounts_the_volumes_first_leaves_the_stores_on_them`.
By hand, a host started on each set of files that a crash between two of the renames leaves.
