# A wrong clock freed a hostname

Found by a tester (a model). Case: `wrong-clock-frees-a-hostname-and-pays-twice`.

**How it showed.** A host that was two hours behind took a delete. Another VM got the hostname at once, and a key that was seconds old ran again.

**Cause.** The wait compared one host's date with another's.

**Fix.** Each host counts by its steady clock for how long it has known of the deletion, and saves the count every minute.

**Cost, and what is left.** A host that is new, was down or has just been upgraded makes the hostname wait longer. Hosts without a gateway now poll the
hostnames too.

**Tests.** `test_a_deletion_that_a_wrong_clock_has_dated_frees_no_hostname` and `DeletionAges.CountOnlyWhileTheHostRuns`. A first test ran keeld under faketime,
where it never became ready.
