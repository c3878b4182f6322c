# A second use of a key erased the first

Found by a tester (a model), with `second-use-of-a-key-lets-a-retry-pay-twice`.

**How it showed.** A debit and a credit had the same key. After the credit, a retry of the debit ran again.

**Cause.** A different request under a settled key replaced its record, to let the receiver judge.

**Fix.** While a key that may have run lasts, another request under it gets 422, which names the difference and the first call's status.

**Cost.** A program can no longer use one key for two paths, even where its receiver allows that.

**Tests.** `test_another_request_with_a_used_key_is_refused_and_erases_nothing`.
