# No repair came for a second lost backup, or past a controller's broken link

Found by the testers `record` and `core`, both models. Cases: `no-stand-in-for-a-second-lost-backup`, `no-repair-while-controller-is-cut-from-primary`.

**A second loss** left the VM on two replicas for 30 s, because a goal has room for one stand-in. The controller now keeps a seated stand-in as soon as another member is lost,
if some host could take that one's place, and names new spares in the same change. The cost is that the first host no longer gets its seat back.

**A controller that could not hear a primary** never repaired its VMs, since it acts on the holder's report. It now resigns after 10 s, if a backup still hears that holder.
The tester `witness`, a model, found that one primary on a slow link then made every controller resign, each before its 30 s for any repair had passed
(`one-slow-primary-stops-all-repair`). A controller now resigns only if that VM lacks a host, and no VM that it can see does. While both hold for every candidate, the role keeps moving.

**A destination that the primary cannot reach** was never given up. That was often the controller that had just resigned. After 5 s the repair now goes to another host.
So does a create, and a move is given up (`AMoveGivesUpAHostThatThePrimaryCannotReach`, `ACreateGivesUpAHostThatThePrimaryCannotReach`). A copy that an operator or rebalancing began is given up too.

**Still open.** Such a controller's successor repairs some 17 s late, while a stand-in protects the VM. To ask the primary through another host would end that, but new goals would have to reach it
by the same way, and that was not built. And a create waits for a primary whose disk hung in the last 3 s, since only that host has the program. `sim.open.ARepairDoesNotWaitForAnotherController` and
`test_a_create_does_not_wait_for_a_disk_that_has_just_hung` are expected to fail.

**Tests.** `SicknessUnderControl.ARepairGivesUpAHostThatThePrimaryCannotReach`, `SicknessUnderControl.ASecondLostBackupGetsAStandInToo`, `AControllerCutFromAPrimaryMakesWay`, `APrimaryThatNoControllerHearsHoldsUpNoOtherRepair`, `test_a_spare_stands_in_for_a_second_lost_backup`.
