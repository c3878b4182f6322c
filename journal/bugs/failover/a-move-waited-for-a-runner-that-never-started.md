# A move waited for a runner that never started

Found by CI, in `test_a_host_that_cannot_run_the_guest_passes_it_on[hangs]`. It was never released. `keel vm move` timed out, where it should have been refused. The guest ran on.

**Cause.** An heir answers only once its runner has loaded the memory, or has failed. One that hangs before its start does neither. Small VMs then stopped loading ahead, which hid that from the test.

**Fix.** The heir stops waiting for a runner that has not started in a second. The takeover then finds that the host cannot run the guest, and passes it on.

**Test.** `test_a_large_vms_move_does_not_wait_for_a_runner_that_never_starts`, which fails without the fix.

**Still open.** A runner that hangs after its start, as on reads that never end, holds the move up while the guest runs on.
