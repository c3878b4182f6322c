# A restart of every host hid the lag

Found by a developer (a model), as what [an earlier fix](a-wrong-clock-dropped-history.md) left.

**How it showed.** The store was down, all of a VM's hosts restarted, and the lag began again from 0.

**Cause.** It was only in the hosts' memory.

**Fix.** Each host keeps in a file the oldest checkpoint of each VM that the store lacks, and since when. An entry lapses once the store is seen to have that checkpoint.

**Cost, and what is left.** A busy host writes and syncs one small file a second. The time is the wall clock's, so a clock that is set back during the restart shortens the lag.

**Test.** `test_the_lag_outlasts_a_restart_of_every_host` and `ShowsItsLagThroughARestartOfEveryHost`.
