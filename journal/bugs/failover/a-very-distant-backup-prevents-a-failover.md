# A very distant backup prevents a failover

Found in the simulator by its developers, who are models. It has not been shown on real processes.

**How it showed.** One backup was 400 ms away in each direction, and the primary died. Both backups suspected it, and neither claimed in 60 s.

**Cause.** The watchdog counts an answer only for 700 ms from its question, so none is fresh enough. 0.3.0 has the same rule.

**Fix.** See [relief and succession](../../decisions/failover/relief-and-succession.md).

**Test.** `AFailoverComesThoughOneBackupIsVeryDistant`.
