# A restore took the history that a recovery had given up

Found by a tester (a model), with `restore-takes-the-history-that-recovery-dropped`.

**How it showed.** Once the cut-off hosts were 100 objects ahead, a restore lacked all that the VM had confirmed since its recovery.

**Cause.** Readers took the best object of the first page of a listing. Pages go by number, and instants by generation.

**Fix.** Readers list all. `prune` also keeps every object of a later checkpoint than its instant, whatever its number.

**Cost.** One request for each 1,000 objects: about 22 for each day of a busy VM's history.

**Not chosen.** A leap in the numbers after a recovery would keep listings short, but would not mend what 0.5.0 has written.

**Test.** `GiveTheRecoveredHistoryHoweverLongTheOneThatWasGivenUp`.
