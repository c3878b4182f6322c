# No repair came for a second lost backup, or past a controller's broken link

Found by the testers `record` and `core`, both models. Cases: `no-stand-in-for-a-second-lost-backup`, `no-repair-while-controller-is-cut-from-primary`.

**A second loss** left the VM on two replicas for 30 s, because a goal has room for one stand-in. The controller now keeps a seated stand-in as soon as another member is lost,
if some host could take that one's place, and names new spares in the same change. The cost is that the first host no longer gets its seat back.

**A controller that could not hear a primary** never repaired its VMs, since it acts on the holder's report. It now resigns after 10 s, if a backup still hears that holder.
The tester `witness`, a model, found that one primary on a slow link then made every controller resign, each before its 30 s for any repair had passed
(`one-slow-primary-stops-all-repair`). A controller now resigns only if that VM lacks a host, and no VM that it can see does. While both hold for every candidate, the role keeps moving.

**A destination that the primary cannot reach** was never given up. That was often the controller that had just resigned. After 5 s the repair now goes to another host.
So does a create, and a move is given up (`AMoveGivesUpAHostThatThePrimaryCannotReach`, `ACreateGivesUpAHostThatThePrimaryCannotReach`). A copy that an operator or rebalancing began is given up too.

**Such a controller's successor repaired some 17 s late.** The controller now asks a silent holder again through a backup that hears it, as surveys of large fleets already go through relays.
It uses only the VMs' states from that answer. The host still counts as away, or a controller that is cut from its own VM's backup would not replace it. A backup passes each announced record on to the holder.
That costs a second survey, of up to 300 ms, in a round with such a holder, and up to two more messages for each announcement. A backup of 0.3.0 passes on no record.
At first it also stayed in office, which [kept other repairs from coming](a-relayed-report-kept-a-controller-in-office.md). So it resigns again, and its successor learns from the holders how long a host has been away.

**Still open.** A create waits for a primary whose disk hung in the last 3 s, since only that host has the program. `test_a_create_does_not_wait_for_a_disk_that_has_just_hung` is expected to fail.

**Tests.** `SicknessUnderControl.ARepairGivesUpAHostThatThePrimaryCannotReach`, `SicknessUnderControl.ASecondLostBackupGetsAStandInToo`, `AControllerCutFromAPrimaryMakesWay`, `APrimaryThatNoControllerHearsHoldsUpNoOtherRepair`, `test_a_spare_stands_in_for_a_second_lost_backup`.
