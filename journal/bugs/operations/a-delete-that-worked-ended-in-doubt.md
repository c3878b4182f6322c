# A delete that worked ended in doubt

**Found by** `test_a_held_request_never_reaches_the_hostnames_next_vm`, on a busy machine, before 0.6.0 was released: `keel vm delete` exited with 5, and said "there is no VM named web18".

**Cause.** A delete now goes through the VM's holder. The host that waits for the holder reads the record four times a second, to notice a failover. If it read between the delete and the holder's answer,
it took the VM's absence for a reason to give up, with the outcome unknown.

**Fix.** Whatever leaves a delete in doubt, the host then reads the record. If that VM is gone, it releases its hostnames and answers with success. That also covers a holder that dies before it answers.

**Cost.** One more read of the lease store, only after a doubt.

**Test.** `tests/test_delete_answers.py` slows the holder's link by 30 ms. Three other triggers failed: 150 ms did not show the bug, a slow lease store lost its leader,
and a cut between the two hosts counts as a caller that has left.
