# A rebuild reopened a replaced original

Found by a tester (a model), as what [an earlier fix](a-replaced-original-took-calls.md) left.

**How it showed.** In a cluster with no bank, etcd was restored from a snapshot older than a replacement, and all hosts restarted. After the rebuild the original confirmed requests again, which would be lost with its deletion.

**Cause.** Only the original's record said that it was replaced.

**Fix.** The original's primary copies the note into the VM's replicated state, and obeys either. The note is kept under the VM's id, so no copy inherits it.

**Cost, and what is left.** One checkpoint. The note is still lost if etcd forgets it before any primary of the original has committed it, as when the original is without a quorum from the replacement until the restore.

**Test.** `test_a_replaced_original_stays_closed_through_a_rebuild`.

A tester (a model) has since shown what is left, with an original whose hosts were down when it was replaced. tests/test_open_originals.py is expected to fail.
