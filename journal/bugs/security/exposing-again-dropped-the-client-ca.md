# Exposing a VM again dropped its client CA

Found by a tester (a model). Case: `changing-a-key-lifetime-drops-the-client-ca`.

**How it showed.** After `vm expose --key-lifetime N`, a caller with no certificate paid.

**Cause.** The command and the route both gave its default to each setting that was not named.

**Fix.** The route changes only what its body names, in the same compare-and-swap as the write. Below level 8 the command spells out the present settings, since
an older host may take the request.

**Cost, and what is left.** To drop a setting now takes `--no-client-ca` or `none`.

**Tests.** `test_exposing_again_changes_only_what_it_names`, and `tests/upgrade/test_old_keys.py`.
