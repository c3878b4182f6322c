# A restored record revived a finished rollout

**Found by** an earlier check, which left it as a known issue.

**How it showed.** After etcd's files had been put back, a finished rollout was unfinished again, and other files were refused.

**Cause.** Only a rebuild voided records, and a restore by files does not always lead to one.

**Fix.** A VM hears of a revision only after the record has it. So a record is void if one of its VMs has a later revision. The marks then show whether anything is unfinished.

That missed a rollout that had gone back, whose record is erased with no further revision. Now one of its VMs is told the next revision just before. If that VM is silent then, and the files are put back too, `keel apply --abort` ends the rollout again.

**Cost.** One listing of the VMs whenever a record is read, and one more call at the end of going back.

**Tests.** `test_a_record_that_its_vms_have_outlived_is_void` and the test after it in tests/test_rollout_records.py.
