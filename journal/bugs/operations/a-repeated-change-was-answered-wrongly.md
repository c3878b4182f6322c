# A repeated change was answered wrongly

Found by the tester `clients`, a model. Case: `repeated-change-answers-wrongly`.

**How it showed.** After a lost answer, Python's `call` raised `Conflict` for a forget that was made, and moved a VM twice. `keel vm abandon` said that it had ended 0 requests of the 3 that it had.

**Cause.** Each took the repeat's answer for that of the whole call.

**Fix.** A conflict in doubt is `OutcomeUnknown`, except an inbox's or a failed restart's. A move with no `to` finds a live host first, and is not repeated once in doubt. `vm abandon` says when its count may be short. The etcd chaos run now repeats its own moves, as the client did for it.

**Cost.** Such a move takes one more round trip, and waits out its timeout if its host goes silent.

**Test.** `test_a_conflict_settles_an_unanswered_attempt_only_if_the_vm_has_committed_it`, `test_a_move_to_any_host_is_repeated_only_while_it_cannot_have_been_made` and `test_a_command_that_repeats_an_abandonment_says_that_its_count_may_be_short`.
