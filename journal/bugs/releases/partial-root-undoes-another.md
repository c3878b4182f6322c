# Applying an earlier partial root undid the release after it

Found by the tester `services`, a model, with the case `apply-of-a-partial-root-undoes-another`. After the roots {fee}, {limit, blocked} and {fee} again, the limit was the old one and the list was gone.

**Cause.** An apply of the root of the release before brought back that whole release, even if the root had been only a part of it.

**Fix.** It does so only if that release was the VM's first, or its listing has the root's own id, and so no other files. The manual now says it. A primary of 0.3.0 behaves as before.

**Test.** `APartialRootOfTheReleaseBeforeUndoesNothing` in `src/files/release_test.cc`.
