# A rebuild forgot a forced recovery

Found by a tester (a model).

**How it showed.** A VM was recovered by force without a paid request. After etcd was restored from an older snapshot and rebuilt, `keel trace` said `not_run`, and the client paid again.

**Cause.** That the VM had been recovered was only in its record.

**Fix.** The first checkpoint after a recovery notes it in the VM's state, and only that note is asked. A holder also writes it on sight of the record's mark, or of a later series in the console, which every recovery since 0.5.0 has begun. So it is found even where a rebuild has already lost the record's mark.
Of the record's other fields, a reused name and a replacement were in the state already. Losing `goal.fault` is the same as an operator's start.

**Cost, and what is left.** None. Older holders carry the note along, and still go by the record.

**Test.** `test_nor_one_that_a_forced_recovery_may_have_lost`.
