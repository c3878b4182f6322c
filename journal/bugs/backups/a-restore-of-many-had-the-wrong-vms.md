# A restore of many had a deleted VM, or lacked a real one

Found by a tester (a model), with `a-deleted-vm-returns-in-a-later-restore` and `restore-with-a-suffix-leaves-a-vm-out` and `short-lived-vm-fails-every-restore`.

**How it showed.** A held copy was deleted, and every later restore made it again. `--suffix=-2` left out an unrelated `shard-2` in silence. A VM that was deleted at once failed every later command.

**Cause.** A held copy has no backup, so its deletion marked nothing. Nor did that of a VM whose first write was on its way. And a name alone made a VM count as an earlier copy.

**Fix.** The primary marks the original of a deleted copy that had its name and had seen it ended. A deletion is marked once any host has been asked to send. A VM is passed over only if the cluster confirms that this restore made it, and is otherwise named as a failure.

**Cost.** After deleting copies that replaced their originals, a restore by selector needs `--at` or `--deleted`.

**Wrong turns.** Ending the name at any deletion would hide a real VM after a trial, or after a half-made copy is cleared away. My first version noted the original once a second, and missed a prompt deletion.

**Test.** `test_deleting_a_held_copy_ends_the_original_that_it_replaced`, `test_a_suffix_leaves_out_only_the_copies_that_it_made` and `test_a_vm_that_is_deleted_while_its_first_write_is_on_its_way_fails_no_later_command`.
