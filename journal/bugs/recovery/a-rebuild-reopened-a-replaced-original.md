# A rebuild reopened a replaced original

Found by a tester (a model), as what [an earlier fix](a-replaced-original-took-calls.md) left.

**How it showed.** In a cluster with no bank, etcd was restored from a snapshot older than a replacement, and all hosts restarted. After the rebuild the original confirmed requests again, which would be lost with its deletion.

**Cause.** Only the original's record said that it was replaced.

**Fix.** The original's primary copies the note into the VM's replicated state, and obeys either. The note is kept under the VM's id, so no copy inherits it.

That left an original whose hosts were down from the replacement until the restore, as a tester (a model) showed. One that was deleted meanwhile came back too.
Only the copy's hosts are sure to be up, so the copy's goal now lists its originals, and its replicas store that list beside their votes. The review frees the copy once a majority have it.
A rebuild closes every VM that any replica or record lists. The list includes the earlier VMs of the line, so it outlasts the deletion of a copy in between.

Having the copy's primary write the note again after a rebuild was rejected: the original could take requests first.

**Cost.** One checkpoint of the original. The review takes one more write of etcd and one survey, which waits 1 s if a host of the copy is down. Replicas of 0.5.0 keep no list, so below level 8 the review does not wait for them.

**A copy beside the copy.** Found by a tester (a model). A copy replaced an original whose hosts were down. A copy of that copy was accepted with `--beside-original`, and the first copy was deleted.
After the restore and the rebuild, the original answered requests again. The only list that named it went with the first copy. A copy beside its original now lists the earlier ones too.
`test_so_does_one_that_no_copy_lists` shows that.

**Tests.** `test_a_replaced_original_stays_closed_through_a_rebuild` and `test_an_original_that_was_replaced_while_paused_stays_closed_through_a_rebuild`.
