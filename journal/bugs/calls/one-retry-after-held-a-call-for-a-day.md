# One `Retry-After` held a call until its key's deadline

Found by a tester (a model), from reading.

**Cause.** Calls obeyed any wait, where swaps wait ten minutes at most.

**Fix.** Calls have the same limit.

**Tests.** `Calling.AWaitOfADayIsCutShort`.
