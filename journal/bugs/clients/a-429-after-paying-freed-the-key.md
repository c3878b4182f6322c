# A 429 after paying freed the key

Found by a tester (a model). Case: `a-keyed-payment-that-ends-in-429-is-paid-again`.

**How it showed.** A service paid, and then passed on a later step's 429. One `curl --retry 2` paid three times.

**Cause.** By default 401, 403, 404 and 429 freed a key. Only the program's author can know that a status means that nothing was done.

**Fix.** No status frees a key by default. 0.5.0 spelled its default out in every record and backup, so those four together now count only with a mark that
somebody chose them. `raise-level` and `vm hostnames` name each hostname that lost them.

**Cost, and what is left.** A client whose 401 or 429 is kept needs a new key, until the operator declares those statuses. During an upgrade, a gateway of 0.5.0
follows the old list until `--no-effect none` is set. The `keel` of 0.5.0 sends its default as if it were chosen.

**Tests.** `test_only_statuses_with_no_effect_free_a_key`, and `tests/upgrade/test_old_keys.py`.
