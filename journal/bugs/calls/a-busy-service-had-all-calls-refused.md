# A busy service had all its calls refused

Found by a tester (a model), with `a-busy-service-has-all-calls-refused`.

**How it showed.** With a thread that computed, every call after the 16,384th got 503, though each response had been read.

**Cause.** The kernel calls outcomes consumed only when all threads rest, or beyond a bound that grows with the VM's memory.

**Fix.** At half its limit, the host settles the oldest calls whose callers stayed for their responses. The kernel still lists them, and their keys last.

**Tests.** `BusyCaller.IsNeverRefusedForTheOutcomesThatItHasRead`.
