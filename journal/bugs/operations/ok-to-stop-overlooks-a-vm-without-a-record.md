# `drain` and `ok-to-stop` overlooked a VM without a record

Found by the tester `operator`, a model, with the case `ok-to-stop-overlooks-a-vm-without-a-record`. Both passed for the primary of a VM whose record had been deleted, and the stop took it down.
The testers `journal` and `faults`, models too, listed two more wrong answers: a drain could end early if its host missed a survey, which no run has shown, and `status` called a full etcd ok.

**Cause.** Both commands went through the records alone. A host that did not answer counted as running nothing. A full etcd still answers reads.

**Fix.** A drain counts what its host reports without a record, and says why it is stuck. `ok-to-stop` refuses for such a replica, as `host remove` does. For a silent host, a drain waits until each
VM's holder reports that it has started. `status` reads the members' alarms.

**Cost.** A left-over replica must be discarded before its host is ok to stop. If the host is silent, all hosts are asked whom their replicas last promised, which takes another 300 ms. Hosts older than 0.4.0 do not say.

**Tests.** `AVmWithNoRecordHoldsUpADrainAndAStop`, `ASilentHolderOfAVmWithNoRecordIsNeitherDrainedNorOkToStop` and `ADrainOfASilentHostWaitsUntilTheHeirRuns` in `src/control/goals_test.cc`, and `tests/test_lease_store_space.py`.
