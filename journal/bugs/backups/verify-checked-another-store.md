# `verify` checked another store

Found by a tester (a model), with `verify-checks-another-store`.

**How it showed.** With `KEEL_BACKUP_STORE` set, `verify --store COPY` called a ruined copy sound.

**Cause.** `verify` and `prune` shared one set of options, and CLI11 reads variables into the options of commands that are not run.

**Fix.** Each has its own.

**Cost.** None.

**Test.** `test_an_option_outranks_its_variable`.
