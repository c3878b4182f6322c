# Four waits that are left

Its developers, who are models, knew these from reading. Each now has a scenario in `sickness_test.cc` that is expected to fail.

| Wait | Scenario | Why it stays |
|---|---|---|
| A primary on a narrow link keeps its VM while etcd is slow | `APrimaryLeavesANarrowLinkWhileTheLeaseStoreIsSlow` | It lets go only if a backup's test swap, begun in the last 500 ms, has been answered. To count from the answer was tried, at 19 latencies from 0.3 to 1.5 s: 7 answers were late, against 9. Without the test, a VM is lost to an etcd that has just stopped |
| No repair comes if the primary lacks etcd and the backup an outlet | `AVmIsRepairedThoughNoMemberReachesBothTheLeaseStoreAndTheBank` | Only a holder changes the members, and that backup would hand the VM straight back. A fix needs swaps of members through a backup, and was not tried |
| A member does not count again if etcd stops as it is marked out | `AMemberCountsAgainThoughTheFateOfItsMarkIsUnknown` | The mark may have landed, and a takeover would rely on it. To void a mark that is in no record yet changes what a quorum is, and was not tried |
| A VM stays paused if its primary and a joining member die | `AVmOutlivesItsPrimaryAndAMemberThatIsJustJoining` | [The others cannot rule out](../../bugs/failover/a-rack-lost-in-a-move-was-awaited.md) that those two committed alone |
