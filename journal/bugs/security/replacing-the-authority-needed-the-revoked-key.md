# Replacing the authority needed the key that had just been revoked

Found by the tester `upkeep`, a model: `authority-cannot-be-replaced-after-a-revocation`.

**How it showed.** After `operator:operator` was revoked, the first round stopped at `keel host drain`, with exit code 3.

**Cause.** The runbook's shell uses that certificate.

**Fix.** The procedure begins with `keel init`, which issues a new one under the old authority.

**Cost.** The first round also renews every server's certificate.

**Test.** `test_replacing_the_authority_begins_although_the_first_operator_is_revoked` in tests/test_runbook.py.
