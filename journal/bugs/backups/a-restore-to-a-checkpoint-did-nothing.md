# A restore of a restored VM to a checkpoint did nothing

Found by a tester (a model), who tried to break the fixes of backups.

**How it showed.** `restore NAME --checkpoint N` of a running VM that had once been restored exited with 0, and reported its predecessor's instant.

**Cause.** The cluster's own VM was passed over unless `--at` was given, so that a repeated command would not restore its own copy.

**Fix.** It also counts if it has an instant at or before that checkpoint. The command is then refused, since the name is taken.

**Cost, and what is left.** A repeat of such a command may be refused too, once its copy has been backed up.

**Test.** `test_a_restore_to_a_checkpoint_of_an_earlier_copy_is_refused_while_that_runs`.
