# A restart did not wait for a payer that gave other calls up

Found by the tester `guest`, a model. Case: `retrying-payer-beside-best-effort-calls`.

**How it showed.** A service retried its payments after 2 s, and gave up one other call each second. A restart between a payment's tries succeeded. The bank had paid, and the ledger never heard.

**Cause.** After [an earlier fix](../releases/one-retry-blocked-restarts.md), one caller that never came hid all who were away, even in a program that was known to retry.

**Fix.** That is undone.

**Cost.** Such a service is refused restarts again, unless they have `--finish-within`.

**Test.** `test_a_restart_loses_no_retried_payment_beside_calls_that_are_given_up`.
