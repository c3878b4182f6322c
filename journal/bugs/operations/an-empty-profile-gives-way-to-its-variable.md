# An empty `--profile` gives way to its variable

**Found by** a model that was testing each option against its variable.

**How it showed.** `keel --profile "$STAGING" status`, with `STAGING` not set, reads the profile in `KEEL_PROFILE`.

**Cause.** `load_profile` takes an empty path for an option that was not given.

**Fix.** The option refuses an empty name.

**Cost.** None.

**Test.** `test_an_empty_profile_does_not_mean_the_variables_cluster`.
