# A move was given up with a wrong reason

Listed as a known issue by its developers, who are models. No case of it was kept.

**How it showed.** The controller gives a move up when its destination has been away for 3 s, or out of the primary's reach for 5 s. `keel vm move` then said that it "was cancelled, or overtaken by a failover".

**Cause.** The command sees only that the goal is gone, and its message left out the controller's reasons.

**Fix.** The message names them too. The controller's `goal_changed` event says which it was. To give up is by design: a move that waits keeps the VM from being repaired.

**Test.** `test_a_move_that_is_given_up_says_so`.
