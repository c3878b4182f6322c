# The next program without a port got its predecessor's outcomes

Found by a tester (a model).

**How it showed.** A job exited with a swap open. After the acknowledgement, the next run took that outcome for the one of its own swap, which the bank had refused.

**Cause.** Every outcome at an outlet was delivered to whichever program had that outlet.

**Fix.** The state has the last swap of earlier programs at each outlet, and the runner takes their outcomes without passing them on. Dropping them in the holder looked simpler, but the runner counts
them against the program's room, and a program that waits after `-EAGAIN` must wake. That wait now ends with `KEEL_NOTHING`, if the program has no outcome of its own to come.

**Tests.** `test_a_program_without_a_port_gets_no_earlier_ones_outcomes`.
