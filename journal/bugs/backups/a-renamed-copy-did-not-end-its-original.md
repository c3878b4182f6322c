# A VM came back after its renamed copy had been deleted

**Found by** a tester (a model).

**How it showed.** A VM was restored with `--replace` and a suffix, and that copy was deleted and pruned. The next restore of all VMs made the original again.

**Cause.** A copy's record has only the ids of its originals. Its hosts looked for their backups under the copy's own name.

**Fix.** If that folder has nothing, they list the store's folders and take the one with that id. Adding names to the record would have needed a new format, and would have missed the copies that exist.

**Cost.** One listing of the store's top level for each host and original, when a renamed copy, or one whose original had no backup, is deleted.

**Tests.** `test_a_prune_drops_such_an_original_if_its_copy_had_another_name`, and `test_deleting_a_held_copy_ends_the_original_that_it_replaced` with a suffix.
