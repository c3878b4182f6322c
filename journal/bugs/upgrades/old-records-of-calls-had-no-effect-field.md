# Records of calls that 0.5.0 wrote were misread

**Found by** a tester (a model).

**How it showed.** A 503 that 0.5.0 had stored, even its own `not-sent`, answered every retry after the upgrade, and no list had the payment. And a call that was resolved as not sent became `made` on the owed list after a restart on a host of 0.5.0.

**Cause.** That release records no effect, and drops the field from records that it writes again. Only 4xx and redirects were worked out from the rest.

**Fix.** Its `not-sent` is known by the stored response, and a call that was resolved as not sent by having no status, key or mark. A receiver's 5xx becomes a doubt at the first retry. It is not resent even with keys, since nothing bounds its key's age.

**Cost.** An operator must resolve such a 5xx.

**Test.** tests/upgrade/test_old_calls.py.
