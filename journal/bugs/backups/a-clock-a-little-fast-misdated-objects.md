# A clock that was a little fast misdated objects

Found by a tester (a model), who tried to break the fixes of backups.

**How it showed.** With one host 8 s fast, `--at` gave an earlier state, or none.

**Cause.** A host could send while up to 10 s ahead, and dates objects by the later of its clock and the agreed one.

**Fix.** A host that is over 250 ms ahead sends only if no other can. That is the age that a reported time can have. Dating by the agreed time alone was not chosen, since a late order would date objects too early, and a prune would drop them too soon.

**Cost, and what is left.** Hosts with poorly set clocks share the sending less evenly. A fast host that is the only one fit to send still uses its own clock.

**Test.** `test_a_clock_that_is_a_little_fast_changes_no_instant`.
