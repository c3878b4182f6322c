# Deleting an unused copy marked its original's backups as deleted

Found by a tester (a model).

**How it showed.** A copy got `accept --replace`, proved too old, and was deleted. Its original still ran, but `restore` left it out and `prune --deleted` dropped its objects. After a real loss, the same could drop the only backup.

**Cause.** Deleting a copy ended every original that it had fenced, whether or not that still existed, and whether or not the copy had taken over.

**Fix.** Hosts first list the records, and leave alone an original that has one. Any other is ended only by the copy's holder, and only if the copy has run and has a base. Otherwise it is set aside. [The decision](../../decisions/operations/setting-a-backup-aside.md) says why.

**Cost, and what is left.** One listing of the records for each batch of deleted copies. An original whose copy's holder was down is only set aside, and needs `--id` to be pruned. Marks that earlier releases wrote stay.

**Test.** `test_deleting_a_copy_leaves_the_backups_of_an_original_that_exists` and `test_a_prune_keeps_a_lost_original_whose_copy_never_ran`.
