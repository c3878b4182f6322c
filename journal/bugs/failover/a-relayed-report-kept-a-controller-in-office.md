# A relayed report kept a controller in office

Found by the tester `links`, a model. Its script is lost, so the scenario was written from its description. It was in no release.

**How it showed.** The controller's host was cut from one primary only. It never resigned, and a repair never came.

**Cause.** To [repair 17 s sooner](repair-that-never-came.md), eeb465c had the controller ask such a primary through a backup, and stay in office. But that host still counted as away,
so a VM that could get its new replica nowhere else got none. Two scenarios of resigning had been changed to drop the relayed report too.

**Two failed attempts.** Counting a relayed primary as unheard was not enough. The controller gave that primary's VM a new goal, which then seemed to lack no host, so the reason to resign was gone.
Without the relayed survey, a move to the controller across the cut was never given up.

**Fix.** A relayed primary counts as unheard, and the reason to resign stands for as long as the cut does. Both scenarios are as they were.

That made such a repair 17 s late again, since the successor timed the absence anew. Each holder now reports when it last heard its VMs' hosts, and a new controller starts from the shortest of those silences.
The scenario for it had also asked that the controller stay, which `AControllerCutFromAPrimaryMakesWay` forbids. It keeps its deadlines, without that.

**Cost.** A few more entries in each report. Holders of 0.5.0 give none.

**Tests.** `ARepairComesThoughItNeedsTheHostThatTheControllerIsCutFrom`, `AControllerCutFromAPrimaryMakesWay`, `AVmThatCannotBeRepairedKeepsNoControllerInOffice`,
`ARepairIsNotLateForAChangeOfController`, `ANewControllerGivesAnAbsentHostJustTheRestOfItsTime`.
