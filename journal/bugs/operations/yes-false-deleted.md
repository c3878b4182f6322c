# `--yes=false` deleted

Found by the tester `clients`, a model. Case: `yes-false-deletes`.

**How it showed.** `keel vm delete app=teller --yes=false` deleted what matched.

**Cause.** This flag was counted, and its value not read. All others that have an effect are read. CLI11 also takes `--yes=`, as from an unset variable, for `--yes`.

**Fix.** The value is read, and any option with nothing after its `=` is refused.

**Cost.** None.

**Test.** `test_a_flag_that_is_false_or_empty_gives_no_consent`.
