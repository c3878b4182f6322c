# A call that was resolved before a crash returned as in doubt

Found by a tester (a model).

**How it showed.** The owed list showed `in_doubt` for a call that `keel vm calls` no longer had.

**Cause.** The entry came from the kernel, with the verdict that the program had read, and the book had let the call go.

**Fix.** That of [the expired key](an-owed-calls-key-expired.md). A resolved call is kept even without a key, and an entry stores the book's verdict.

**Tests.** `test_a_call_that_was_resolved_before_the_end_is_listed_so`.
