# Calls ended in doubt needlessly

Found by a tester (a model), with `failover-drops-calls-that-never-left`, `call-to-a-recreated-vm-never-runs`, `planned-move-leaves-calls-in-doubt`, `live-primary-lets-go-and-all-calls-are-in-doubt`.

**How it showed.** Calls were in doubt that had never had a connection, that were for a new VM under an old name, or whose answers a live host had.

**Cause.** A call was claimed as it was made, and bound to a cached record. Reports repeated large responses at each tick, and so jammed the link. A successor awaited reports only after a hand-over.

**Fix.** A call without keys is claimed only within a second of a connection, and the claim is given up when an attempt finds none. A call to a VM is bound likewise, to a VM that has just answered.
Large reports go 256 KiB at a time. A successor always waits for the last sender of a call without keys, until that has been silent for 5 s.

**Cost.** The first call after a second's rest takes one more commit. After a crash, the 504 of a call without keys comes 5 s later.

**Tests.** `CallOutcomes.ACallThatNeverHadAConnectionSurvivesAFailover`, `ASuccessorWaitsForTheReportOfAPrimaryThatLives`, `LargeReportsTakeTurns` and `CallingVm.ACallIsBoundOnlyToAVmThatHasJustAnswered`.
