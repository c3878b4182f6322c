# A store has one place

## The problem
A daemon made a store in any empty folder, followed `data_dir` across mounts by copying itself there, and ranked two stores when it met another. Each rule guessed what a mount meant,
and each fix needed the next: [a late mount](../../bugs/storage/a-late-mount-set-the-real-store-aside.md), [a mount over the live store](../../bugs/storage/a-mount-displaced-the-live-store.md),
[hidden replicas](../../bugs/storage/a-late-volume-hid-the-bare-folders-vms.md), [an unmount](../../bugs/storage/an-unmounted-volume-kept-its-old-store.md). Four faults were left, each with a failing test:

- A copy in the bare folder displaced the real store when its volume came late. On two hosts, the VM went back.
- Hosts went on in their bare folders after an unmount. At the next boot the volumes came back, and the VM went back.
- A replica that was made in a bare folder was hidden by the volume, and its VM paused.
- A volume that returned needed room for two stores.

All four need a host that votes from two folders. The protocol tolerates one old disk for each VM, but a mistake in `fstab` strikes every host at once.

## What was built
docs/internals/storage-format.md has the rules. `keeld init-disk` and `adopt-disk` write the file `place`, and the host's next life puts its id in the host's record. The transplant, the ranking of stores,
the setting aside under a mount and the root's owner are deleted. `data_folder.cc` and `transplant.cc` had 673 lines, and the first now has 368.

| Question | Options | Chosen, and why |
|---|---|---|
| What tells a copy from its original? | The device's number; the file system's id; the folder's inode and birth time | The last. Device numbers change at a boot, and XFS makes `f_fsid` from one. The inode alone will not do: every ext4 volume's root is 2, and a folder that is deleted and restored can get its old number |
| What does the record hold? | The inode and birth time, or a random id that the file ties to them | The id. A folder that is deleted under a running daemon is made anew and keeps its id, with no write to the lease store, which may be down |
| Where does the store keep it? | In its root, or in a file of its own | A file. It is read before anything is written, in every format, and 0.4.0 leaves it alone, so a host can go back and no new store format is needed. A sweep of 0.4.0 would drop a new field from the root |
| Do the commands write to the lease store? | Yes, or they leave word for the daemon | They leave word. A host is often set up before etcd runs, and the record keeps one writer. The word names the store's serial, so one life uses it up |
| Is a copy that is provably current taken unasked? | Yes, or never | Never. After a clean stop the copy in the bare folder is current too, and a late mount would then move the store to the root disk for good |
| Does an adopted store keep its votes? | Always, never, or with proof | With proof: the last life's evidence. Stale copies on three hosts would otherwise roll a VM back. The new id is synced before the record names the place, or a crash between the two would leave the old id in an accepted place |
| And after `init-disk` in a bare mount point? | A forced recovery, or the record remembers the place that it left | It remembers. The message for a missing volume names `init-disk`, so that mistake is likely, and on all hosts. Nothing else has voted under that folder's disk id |
| Which store of an earlier release is bound? | Whichever is found first, or only that of the last life | That of the last life, by its id, serial and evidence. An upgrade often comes with a reboot, and earlier releases left copies in bare folders |
| What if the lease store is older than the store? | Adoption on every host, or the newer side wins | The newer side. A record with a lower serial than the store's is known to be out of date. Once the host has written it again, any other place needs adoption |
| How does a local cluster roll back or clone a disk? | Overwrite the folder in place, or rewrite the copy's `place` | Rewrite it. A clone needs a second folder in any case, and a rename is instant where a copy would lengthen the fault |

`keel dev` adopts a copy that has no replica in it, so that a new cluster's hosts can be put on volumes. It was tempting to let it pass every copy off as a block snapshot, since no test would then have changed.
That would have hidden the refusal from everyone who tries Keel on one machine.

## A wrong guess
At first a waiting daemon listened on its API port, and gave 503 with its reason. A create then got 413, a final answer, because the body was over the server's default limit. Worse, the command picks the first host that answers
`/healthz`, and asks only one more after a 503. Two waiting hosts of five would have failed commands that two dead hosts do not. Now it listens on nothing, and its log has the reason.

## What is left
- A snapshot of the block device, and files restored into the same folder, keep the place. The protocol judges those, as [before](../foundations/two-old-disks-undo-commits.md). So it does a copy between the roots of two ext4 volumes
  that were formatted in the same second, if `data_dir` is the mount point itself.
- A store that `init-disk` made, and that no daemon has yet run in, takes over whenever one does. If that was a bare mount point, `adopt-disk` on the volume undoes it.
- An emptied lease store has forgotten which place was disowned, and takes the first that a daemon starts in.
- A host [cannot start on a full XFS](../../bugs/storage/no-start-on-a-full-xfs-beside-a-copy.md) beside a copy that shares its blocks. It loses nothing, and says what to do.

## Tests that were replaced
The old ones asked a host to vote from a bare folder, or from a folder that it had been moved to. The new ones are in tests/test_store_place.py unless named otherwise, and each asks for the same last reply.

| Old, in test_data_dir.py | New |
|---|---|
| `volumes_that_are_mounted_late_keep_their_stores`, `a_vm_on_the_bare_folders_and_one_on_the_late_volumes_both_go_on`, `a_replica_that_did_not_fit_is_moved_…`, `a_vm_that_did_not_fit_on_the_late_volumes_…`, `a_vm_on_the_bare_folders_goes_on_when_…`, `volumes_that_are_mounted_once_their_hosts_have_been_refilled_…`, `a_late_volume_is_taken_up_for_…` | `hosts_wait_for_volumes_that_come_late`: no VM can be made or refilled in a bare folder |
| `a_store_that_was_copied_to_a_volume_does_not_return_when_that_is_late` | The same name, with `adopt-disk`; and `test_place.py` in tests/upgrade for what an earlier release left |
| `what_an_earlier_start_left_in_the_bare_folder_does_not_displace_the_volume` | `a_new_disk_is_used_once_an_operator_has_made_a_store_on_it` |
| `a_store_that_was_unmounted_does_not_return_at_the_next_boot`, `a_shutdown_that_unmounts_the_volumes_first_…`, `a_volume_that_is_unmounted_or_mounted_over_is_missed` | `hosts_whose_volumes_are_unmounted_write_nothing_and_go_on_with_them`, and the next |
| `another_hosts_store_that_is_mounted_over_…`, `no_store_stays_under_a_mount_on_a_full_disk` | `a_host_whose_store_is_mounted_over_waits_while_its_vms_go_on` |
| `a_host_returns_when_its_volume_does_though_that_cannot_hold_two_stores` | The same name and limit. The host waits in between |
| `files_that_go_from_under_busy_hosts_…` with `mv data gone; mv old data` | `busy_hosts_whose_folders_are_swapped_for_copies_wait_for_their_own`, in the same file |

Three faults that swapped a copied folder in now restore its files in place, so that they still reach the protocol: one in test_old_disks.py, and two in tests/independent/mistakes.py.
In tests/independent/volumes.py, hosts without their volumes, or with each other's, now wait where they used to run or exit.

## Details that the manual leaves out

An adopted store keeps its votes if evidence shows that it has all that the host acknowledged,
or if it is a folder that the host left for a disk of another id, and has not used since. Any other keeps its data, and votes once a primary has repaired it.
