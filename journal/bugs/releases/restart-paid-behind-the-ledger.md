# A restart beside a slow bank left payments out of the ledger

Found by the testers `journal` and `services`, both models. Case: `k17-restart-pays-behind-the-ledger`.

**How it showed.** With the bank stalled for 9 s, `keel vm restart` exited 0 and five clients were told `abandoned`. The bank made six credits, and the Go
example's journal had one.

**Cause.** The restart ended the old program after 5 s whatever it waited for, and an HTTP program is never told an earlier program's outcomes. The examples
wrote a credit only after its outcome, so their own crash did the same.

**Fix.** Unless `finish_within_ms` is given, a restart whose old program still waits for an outcome after 5 s answers 429 and leaves it alone. If the outcome
comes in time, open requests have 5 s from then. After `SIGTERM`, the grace begins again when an outlet answers that was silent for half a second; until then a
later restart can take over, so a dead outlet cannot trap the operator. The examples note each intended balance first, and at their start ask the bank
about any that the journal lacks. A stream keeps its order, so that question is answered after the old swap.

**Cost.** A program that always has a swap open needs `--finish-within`. The examples write one more line for each swap. Their rule assumes that nobody else
changes an account between the crash and the start. A restart on a host of 0.3.0 behaves as before.

**Tests.** `test_a_restart_leaves_a_program_that_waits_for_the_bank`, `test_the_grace_does_not_run_out_while_the_bank_is_silent` and
`test_an_example_records_a_credit_that_was_made_after_it_ended` in `tests/test_restart_ends.py`.
