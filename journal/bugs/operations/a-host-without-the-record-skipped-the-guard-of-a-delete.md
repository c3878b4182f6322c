# A host without the record skipped the guard of a delete

A lead of the tester `links`, a model, from reading. It has no case.

**How it showed.** Through a host that was cut from the lease store and had never seen the VM's record, `vm delete` sent its deletion of a VM that had no primary, without `--accept-loss`.
That host refuses it, but by the code its 503 sends the command on to any other in the profile. Swaps that the VM still owed would be dropped.

**Cause.** The guard applied only to an answer that had a goal.

**Fix.** It goes by the state, with or without a goal.

**Cost.** None.

**Test.** `test_a_vm_with_no_primary_is_not_deleted_through_a_host_that_lacks_its_record`.
