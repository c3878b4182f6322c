# An ended VM hid its unsent swaps

**Found by** the tester ledger, a model. Cases: `ended-vm-hides-unsent-payments`.

**How it showed.** A job issued five swaps while the bank was down, and exited. The status was green, and `vm delete` dropped them without a
word.

**Cause.** An outlet's trouble was reported only for a running VM, and a deletion checked nothing.

**Fix.** The reason, the status and `keel_vms_output_waiting` show it for stopped and exited VMs too. `vm delete` and `apply --prune` refuse
such a VM, unless the first is given `--accept-loss`.

**Cost.** Deleting an exited VM waits up to 3 s for swaps that are on their way. The API's `DELETE`, and deleting a running VM, check
nothing, as before.

**Test.** `test_a_stopped_vm_shows_the_swaps_that_it_owes_and_is_not_deleted_with_them` in tests/test_calls.py.
