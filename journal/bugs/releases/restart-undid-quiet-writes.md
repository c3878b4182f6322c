# A restart undid what a quiet program had written

Found by the testers `services` and `leads`, both models. Cases: `restart-undoes-synced-writes` (also through `keel apply`) and
`end-of-grace-undoes-the-flush`.

**How it showed.** A service confirmed 15 payments and synced its ledger on a timer. After three restarts the ledger had 4 to 8. A program that
flushed on `SIGTERM` and was killed at the end of its grace lost the flush.

**Cause.** A sleeping guest's small epoch stays uncut for 5 s, which is safe only if the guest runs again. A restart destroyed the machine, and sent
`SIGTERM` to one that was resumed from the last epoch. `kill_program` destroyed it likewise.

**Fix.** `Primary::bring_to_rest` asks for a last epoch and waits for it, as a stop and a move do. It precedes `SIGTERM`, the end of a grace, and the end
of `--start-within`. The other places that destroy a machine leave a guest that runs again from its last epoch: a failed runner, a halt, a deferred stop.

**Cost.** One more checkpoint in a restart.

**Tests.** `test_what_a_quiet_program_has_written_outlives_it` and `test_what_a_program_writes_in_its_grace_outlives_it` in `tests/test_restart_ends.py`.
Earlier tests read the state before they restarted, which committed it.
