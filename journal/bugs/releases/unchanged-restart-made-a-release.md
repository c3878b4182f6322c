# A restart that changed nothing dropped the release before

Found by the testers `leads` and `services`, both models. Case: `unchanged-restart-drops-the-way-back`.

**Cause.** Releases were compared byte for byte. `--outlet default` added a variable for what was already so, and a create with a root records its archive's hash,
which a later restart lacks.

**Fix.** The outlets' variable is left alone unless the list changes, and a root's files are compared by their name alone.

**Test.** `test_a_restart_that_changes_nothing_makes_no_release` in `tests/test_restart_ends.py`.
