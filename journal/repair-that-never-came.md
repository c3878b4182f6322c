# No repair came for a second lost backup, or past a controller's broken link

Found by the testers `record` and `core`, both models. Cases: `no-stand-in-for-a-second-lost-backup`, `no-repair-while-controller-is-cut-from-primary`.

**A second loss** left the VM on two replicas for 30 s, because a goal has room for one stand-in. The controller now keeps a seated stand-in as soon as another member is lost,
if some host could take that one's place, and then chooses new spares. The cost is that the first host no longer gets its seat back.

**A controller that could not hear a primary** never repaired its VMs, since it acts on the holder's report. It now resigns after 10 s, if a backup still hears that holder.
If every host has such a link, the role keeps moving, and creates may wait for it.

**Tests.** `SicknessUnderControl.ASecondLostBackupGetsAStandInToo`, `AControllerCutFromAPrimaryMakesWay`, `test_a_spare_stands_in_for_a_second_lost_backup`.
