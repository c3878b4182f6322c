# Keel's own key was no UUID

Found by a tester (a model), with `keels-own-key-is-refused-by-banks-that-want-a-uuid`.

**How it showed.** A bank that checks its keys refused every payment.

**Cause.** The key had 40 characters, made of the VM's id and two numbers.

**Fix.** It is a random UUID of version 4.

**Tests.** `test_a_5xx_with_keys_is_sent_again_under_the_same_uuid`. `Calling.AFailoverResendsOnlyReadsAndCallsWithKeys` now expects 36 characters.
