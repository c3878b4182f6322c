# A store left its old copy under the mount

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Found by the tester `volumes`, a model. Case: `late-mount-over-own-copy`.

**How it showed.** Running hosts were given empty volumes, and wrote their files to them. After a power cut the volumes were mounted 2 s late. A VM answered from its old state, and the real stores were set aside.

**Cause.** The originals stayed in the bare folders as whole stores. The hosts started on them, and took any store that shared a key with theirs for an older copy.

**Fix.** Once all files are written to a folder that covers the old one, the originals are moved to a subfolder under the mount. The bare folder then starts empty, and gives way to the volume.
They are not deleted, since the mount may be a mistake that does not outlast a reboot.

**Cost.** One more descriptor. `test_another_hosts_store_that_is_mounted_over_the_folder_is_not_taken_up` compares with the original key in its new place.

**What is left.** A copy that the operator leaves in the bare folder with `cp -a`, or that an earlier release left there, still displaces a late volume. So does one that a crash leaves just before it is moved. The volume's store is set aside whole.

**A failed attempt.** A fixer, a model, had the host give way to a related store that has more of some VM. The hosts took their volumes up, but the VMs did not answer afterwards, in the case and in the test, and there was no time to find out why.
The copies have the same ids as the real replicas, and may have gone on under a higher stamp, so a repair could overwrite the real ones. Setting aside destroys nothing, so the attempt was undone.

**Test.** `test_a_store_that_was_copied_to_a_volume_does_not_return_when_that_is_late`, whose `cp` half is expected to fail.
