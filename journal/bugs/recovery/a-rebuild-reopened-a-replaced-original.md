# A rebuild reopened a replaced original

Found by a tester (a model), as what [an earlier fix](a-replaced-original-took-calls.md) left.

**How it showed.** In a cluster with no bank, etcd was restored from a snapshot older than a replacement, and all hosts restarted. After the rebuild the original confirmed requests again, which would be lost with its deletion.

**Cause.** Only the original's record said that it was replaced.

**Fix.** None yet.

**Test.** `test_a_replaced_original_stays_closed_through_a_rebuild`.
