# Strangers paid before the client authority was set

**Found by** a tester (a model), with `a-rollout-lets-strangers-pay-before-it-sets-the-client-ca`.

**How it showed.** Release 2 left authentication to the gateway, so its file added `client_ca`. The bank paid about 80 orders of a caller with no certificate during the rollout.

**Cause.** The same order as in [the no-effect list](a-new-release-served-under-the-old-no-effect-list.md). A hostname that the file dropped also led to the new release until the end.

**Fix.** The same tightening. A dropped hostname is tightened too, or closed if the VM keeps none. Two authorities with nothing in common are refused.

**Cost.** Callers without a certificate lose a VM's old release a moment before its restart. A new authority and a new release take two applies.

**Tests.** `test_a_hostname_suits_both_releases_until_the_rollout_has_ended` and `test_a_hostname_that_the_file_drops_lets_no_stranger_reach_the_new_release` in tests/test_release_settings.py.
