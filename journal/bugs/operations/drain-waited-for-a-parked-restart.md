# A drain waited for ever beside a restart that could not go on

Found by the testers `core` and `operator`, both models. Cases: `drain-never-ends-for-stopped-vm-in-restart` and `drain-never-ends-beside-a-parked-restart`.

**Cause.** A planned move waited for any restart, also one that waited for `vm start`, or whose VM was halted or held.

**Fix.** It waits only for a restart that will end by itself. The heir goes on from the committed phase.

**Cost.** A root's new files are only in the primary's memory, so such a move loses them and the VM keeps its old release, as after a failover. The restart's answer says so.

**Test.** `test_a_restart_that_waits_does_not_hold_up_a_move` in `tests/test_restart_ends.py`.
