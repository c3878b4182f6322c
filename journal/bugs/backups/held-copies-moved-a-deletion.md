# Deleting held copies moved their original's time of deletion

Found by a tester (a model), who tried to break the fixes of backups.

**How it showed.** After three rounds of restoring and deleting a held copy, `name=* --at T` chose an original that was deleted before T.

**Cause.** It came with the marks of each host. Each round marks the original again, and readers took the middle time of all marks.

**Fix.** Readers take the second earliest mark of each generation, and the earliest of those. So one wrong clock is outvoted, and later marks change nothing.

**Cost, and what is left.** If only one host marked a deletion, one later mark of the same generation still moves it.

**Test.** `test_copies_that_are_given_up_do_not_bring_their_deleted_original_back` and `KeepTheTimeOfADeletionThatIsMarkedAgain`.
