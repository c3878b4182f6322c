# An owed call's key expired, and its fetch paid again

Found by a tester (a model).

**How it showed.** A program read a 201 and crashed. Its successor served 1,100 payments, and fetched the listed call after `key_lifetime_s`. The bank paid again.

**Cause.** An unclean end lists calls that had been read. The book had settled those, and nothing tied a call to its entry again.

**Fix.** A settled call keeps its id while the kernel may remember it, and is owed again when the list names it. See [the decision](../../decisions/calls/a-read-call-can-be-owed-again.md).

**Tests.** `test_a_listed_calls_key_does_not_expire`, `test_the_list_says_which_calls_cannot_be_fetched` and `test_acknowledging_many_calls_leaves_the_present_programs_their_records`.

**Cost.** A VM's book has up to 2,048 settled calls of its present program, where it had 1,024. The older half has no responses, and costs one more record in the journal for each call.
