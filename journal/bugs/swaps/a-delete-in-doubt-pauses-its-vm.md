# A delete that loses the lease store pauses its VM (open)

**Found by** a tester (a model).

**How it showed.** The lease store died between a delete's read and its write. The VM was not deleted, but answered nothing until the store was back,
and `keel vm show` said "starting the guest".

**Cause.** A delete stops the guest before it writes, and lets it go on only once a later write has fenced that one.

**Fix.** Only of the report: the VM is now `paused`, with the reason. The pause stays. The primary cannot tell a write that was lost from one whose
answer was lost. In the second case other hosts already report the VM as deleted, and its replicas go as soon as they hear. So a guest that went on
would confirm requests and begin transfers that are then destroyed. A further round with the store only moves the doubt to its last write. Letting the
replicas decide the delete would remove the doubt, but the VM would answer nothing all the same, and a delete that had failed would take effect later.

**Cost.** A VM that an operator has just tried to delete needs the lease store to go on.

**Test.** `test_a_vm_whose_delete_is_in_doubt_says_so_and_goes_on_with_the_lease_store` in tests/test_pending_output.py. tests/test_open_deletes.py shows the pause.
