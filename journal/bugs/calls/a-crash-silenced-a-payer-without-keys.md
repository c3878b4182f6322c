# A crash silenced a payer without keys for 5 s

Found by a tester (a model).

**How it showed.** A service with 60 clients paid a bank without keys. It was taken over 0.2 s after a crash, and then answered nobody for 5.3 s.

**Cause.** The successor [waited 5 s for a report](calls-ended-in-doubt-needlessly.md) on each open call, counted from its own start. Those calls' requests held all of the service's places.

**Fix.** The wait ends 0.9 s after the sender's last sign of life. A host that has reports to make shows life every 100 ms, once for all of a VM's calls, and looks for the holder every 0.4 s.
Meanwhile the requests give up their places, as those at a dead outlet do. After a hand-over they keep them, since their calls are only slow. The silence is now 0.37 s.

| Tried or considered | Why not |
|---|---|
| Count from the successor's start | After a hang, whose failover can take 1.7 s, a service with one thread would be silent for 2.6 s |
| Count from the last sign alone | A primary that was cut off for its lease of 1 s, and came back just as the successor began, had no time to report. `ASuccessorWaitsForTheReportOfAPrimaryThatLives` failed. So the wait is at least 240 ms |
| Let every heartbeat prolong it | A daemon that has restarted is heard, and has nothing to report |
| Count only reports as signs | With 80 responses of 1 MB on links of 100 Mbit/s they came over 0.9 s apart, and all 80 calls were in doubt with no fault. So once a sender has reported or handed over, any message or grant of its host counts, for up to 5 s after its last report |
| Keep 5 s after a hand-over | A crash just after a move would break the 3 s |

**Cost.** A sender that lives, but is frozen or cut off for 1 to 5 s, now leaves its calls without keys in doubt, also just after a move. Its report then only informs the operator.
One whose daemon restarts after a hand-over was still awaited for 5 s, until the heir learnt to compare its life with the one that it began with.
For under a second a service can have up to twice its places, if it has the memory.

**Tests.** `CallOutcomes.TheDoubtComesWithinASecondOfTheSendersDeath`, `ASenderWhoseDaemonHasRestartedIsNotAwaitedForLong` and `HeldPlaces.AreGivenUpWhileTheirCallsWaitForADeadSender`.
For the opposite, `ASenderThatLivesIsAwaitedThoughItsReportsAreHeldUp`, `HeldPlaces.StayHeldThroughAMove` and `CallOutcomes.MovesAwayFromAllWhoKnewTheSenderLeaveNoDoubt`.
