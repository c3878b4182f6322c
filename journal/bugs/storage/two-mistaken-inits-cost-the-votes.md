# Two mistaken inits cost the votes

Found by a tester (a model). Case: `adopt-after-two-mistaken-inits-loses-the-votes`.

**How it showed.** Untouched volumes were adopted after two `init-disk`s, and the VM stayed paused.

**Cause.** A host's record remembered only the last place that it had left.

**Fix.** It remembers each, until it is used again. A life of an earlier release voids the list, since that would not keep it true.

**Test.** `test_volumes_that_are_adopted_after_two_mistaken_inits_have_their_votes`.
