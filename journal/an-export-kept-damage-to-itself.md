# An export kept damage to itself

Found by the tester `store`, a model, with `an-export-meets-a-bad-page-and-nothing-repairs-it`.

**How it showed.** Every export failed at one rotted page, under a green status, until the scrub came by.

**Cause.** An export only passed the error on, a digest checked no sums, and a rehearsal's snapshot only lapsed.

**Fix.** All three report the damage. The export that meets it still fails, and the next succeeds. A digest now hashes each page twice.

**Test.** `StoreTest.AnExportOrADigestThatMeetsRotReportsIt`.
