# Calls waited on after an outage, and a failover forgot Retry-After

Found by reading.

**How it showed.** After a bank's outage, a call waited up to 31 s more while new ones passed. A new holder resent at once what the bank had told to wait.

**Fix.** A payment's success ends the waits of the calls that have failed twice with no success between. Waking all waiting calls would resend one that always gets 500
at the rate of all the others. `Retry-After` is kept in the call's record, by the clock that ages its key.

**Tests.** `Calling.TheFirstSuccessAfterAnOutageEndsTheOthersWaits`, `ACallThatFailsAloneIsNotResentAtEachSuccessOfAnother` and `AFailoverDoesNotCutShortAWaitThatTheServiceAskedFor`.
