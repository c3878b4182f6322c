# A sender that was cut off undid a deletion

Found by a tester (a model), who tried to break the fixes of backups.

**How it showed.** A sender was cut off amid a base, the VM was deleted, and the host never returned. `list` showed no deletion, and `name=*` chose the VM.

**Cause.** [An earlier fix](prune-dropped-a-vm-that-came-back.md) took any two objects after a mark as the VM's return.

**Fix.** They must also have a new checkpoint, which a host that is cut off cannot get.

**Cost, and what is left.** A VM that returns in its old generation counts as deleted until it has run. [A later fix](late-checkpoints-undid-a-deletion.md) covers a sender with checkpoints still to send.

**Test.** `test_a_vm_stays_deleted_although_a_sender_that_was_cut_off_went_on`.
