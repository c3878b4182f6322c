# A wrong clock dropped history, and hid the lag

Found by a tester (a model), with `clock-step-makes-prune-drop-kept-history` and `fast-clock-hides-the-lag`.

**How it showed.** One object from a host that was 40 days behind became the answer to every `--at`, and `prune --before 30d` dropped the last minute. A fast sender made 25 s of lag show as 1 ms.

**Cause.** An object had only its sender's time, and readers believed it. The lag was the primary's wall clock less the sender's.

**Fix.** The primary's orders carry the middle one of the three hosts' clocks. A sender dates objects by that if its own is earlier, and one whose clock is far ahead sends only if no other can.
Readers check times against the order of objects. If anything that was stored before the chosen instant is dated after the time, `--at` refuses and `prune` keeps from the earlier reading. `--checkpoint` settles it, or one such object would shut off weeks of history.
The lag is monotonic time since the oldest checkpoint that the store lacks. Orders carry it, so it outlasts a failover.

**Cost.** New fields in orders and reports.

**Not chosen.** The check of order alone misses a clock that is wrong from a VM's first object. Making times rise from parent to child would carry one fast clock into every later object.

My first version let a fast host send a new VM's first object if it reported first, and the test caught that.

**What is left.** A fast host still sends when no other can, and times around its objects then need `--checkpoint`. If most of a VM's hosts have the same wrong time throughout, nothing shows it.

**Test.** `test_one_wrong_clock_changes_no_instant_prune_or_lag`, `ShowsItsLagAndDatesItsObjectsWhicheverClockIsWrong` and `LeaveADoubtOnlyWhereTheirTimesContradictTheirOrder`.
