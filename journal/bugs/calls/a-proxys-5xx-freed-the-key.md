# A proxy's 5xx freed a payment's key

Found by a tester (a model), with `a-proxys-502-frees-the-key-and-pays-twice`, `a-proxys-502-loses-a-payment-at-a-bank-with-keys`, `keyed-retry-after-a-gateway-timeout-pays-twice`.

**How it showed.** A bank paid, and its proxy answered 502. Without keys at the bank, the program's keyed retry paid again. With keys, the program booked nothing, and no list had the payment.

**Cause.** Any answer to a first attempt was the outcome, and any but 2xx erased the key.

**Fix.** Each call has an `Effect`, which is `may_have_run` until something proves otherwise. A 5xx proves nothing, so it is treated as a broken connection is.
Without keys, later calls then go one at a time with a back-off, so an outage leaves about two calls a minute in doubt.

**Cost.** Programs no longer see a receiver's 5xx. One that the receiver stores under the key is resent for half the key's lifetime, unless it is in `final_statuses`.
A harmless 503 needs `no_effect_statuses`, or an operator.

**Tests.** `test_a_5xx_without_keys_is_in_doubt_and_its_retry_is_not_sent`, `test_a_5xx_with_keys_is_sent_again_under_the_same_uuid` and `CallOutcomes.AnOutageBehindAProxyLeavesFewCallsWithoutKeysInDoubt`.
`Calling.AKeyWhoseFailureTheProgramHasHadIsSentAnew` relied on the bug with 503, and now uses 429.
