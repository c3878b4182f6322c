# A damaged newest object left no advice

Found by a tester (a model), with `damaged-newest-object-suggests-no-time`.

**How it showed.** `verify` suggested no earlier time, and `list --history` showed no instants.

**Cause.** The newest object is read first, for its labels, and that read did not add the advice.

**Fix.** It does, and so does the check of pages. `list` puts what it knows into its message.

**Cost.** None.

**Test.** `test_a_damaged_newest_object_leaves_advice_and_the_history`.
