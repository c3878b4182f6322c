# The owed list kept a call's old outcome

Found by a tester (a model), with `owed-list-keeps-a-decided-call-open`, `a-refused-call-stays-open-on-the-owed-list`, `resolved-call-stays-in-doubt-on-the-owed-list`.

**How it showed.** Entries said `open` or `in_doubt` for good, of calls that were paid, refused or resolved.

**Cause.** The list had a copy of the outcome, which only some paths updated, under an id that a repeat changed.

**Fix.** The list reads the call's record, which stays for as long as it is listed. A refusal that the kernel never took leaves a record too.

**Tests.** `test_the_owed_list_follows_a_call_that_is_repeated_or_resolved`.
