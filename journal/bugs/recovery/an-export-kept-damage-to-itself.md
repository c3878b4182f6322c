# An export kept damage to itself

Found by the tester `store`, a model, with `an-export-meets-a-bad-page-and-nothing-repairs-it`.

**How it showed.** Every export failed at one rotted page, under a green status, until the scrub came by.

**Cause.** An export only passed the error on, a digest checked no sums, and a rehearsal's snapshot only lapsed.

**Fix.** All three report the damage. `vm export` then waits for the mending and begins again, up to twice. A digest now hashes each page twice.

**Tests.** `StoreTest.AnExportOrADigestThatMeetsRotReportsIt` and `test_an_export_that_meets_rot_waits_for_the_mending_and_succeeds`.
