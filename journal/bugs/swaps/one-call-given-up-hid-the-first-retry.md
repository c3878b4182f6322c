# One call that was given up hid the first retry

Found by the tester `payers`, a model. Case: `swaps.py go,py,node,java gaveup`.

**How it showed.** A service had given one call up. Later a payment timed out, and a restart came before the service's first retry. The bank had paid, and the ledger never heard.

**Cause.** The kernel never forgot that a caller had stayed away. It awaited no other until one had come back.

**Fix.** It forgets that once no caller is away.

**Cost.** A restart waits up to 4 s for a service that gives a call up now and then. If that service was stopped in those 4 s, it must be started first.

**What is left.** A first retry is still not awaited amid a run of given-up calls that are under 4 s apart. To await it would refuse every restart of a service that never retries.

**Test.** `test_a_first_retry_is_awaited_although_an_earlier_call_was_given_up`.
