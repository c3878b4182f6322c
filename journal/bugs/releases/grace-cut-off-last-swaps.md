# A restart's grace cut off the swaps of a program that had ended

Found by the tester `replies`, a model. Case: `grace-drops-waiting-swaps`.

**How it showed.** At SIGTERM a service posted 9,000 swaps and exited. With a bank of 400 ms and `--grace 3`, the restart succeeded and 7,284 were made.

**Cause.** The kernel was still sending them when the grace ran out. The host took that for a program that will not end: it held back new swaps, waited for the open ones, and killed it.

**Fix.** A kernel whose program has ended tells the runner, which then holds back nothing. The host kills no guest that has swaps open, so it waits for them all.

**Cost.** Such a restart outlasts its grace by as long as the bank needs. `--finish-within` and `--grace 0` still cut it short.

**Test.** `test_the_grace_does_not_cut_off_the_swaps_of_a_program_that_has_ended`.
