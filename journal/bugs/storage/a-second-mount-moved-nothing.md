# A second mount moved nothing

**Superseded:** [a store now has one place](../../decisions/storage/a-store-has-one-place.md), and follows no mount.

Read out of the code by a tester, a model. It is part of `late-mount-sets-the-real-store-aside`, and was in no release.

**How it showed.** A volume that was mounted late had no room for a replica of the bare folder. The operator unmounted it, made room and mounted it again. The replica stayed hidden, now without a word in the log, and its VM stayed paused.

**Cause.** A host moves no replica when it goes back to the folder that it left, so that an unmount does not empty the volume. On going back it noted the volume as the folder that it had left, so each later mount counted as going back too.

**Fix.** Going back clears that note.

**Cost.** None.

**Test.** `test_a_replica_that_did_not_fit_is_moved_when_the_volume_is_mounted_again` in tests/test_data_dir.py.
`test_a_vm_that_did_not_fit_on_the_late_volumes_goes_on_once_there_is_room` is expected to fail: room alone does not bring such a replica back.
