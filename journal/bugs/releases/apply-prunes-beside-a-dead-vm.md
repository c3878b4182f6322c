# An apply exited with 0 and pruned beside a crashed VM

Found by the tester `services`, a model, with the case `apply-exits-0-and-prunes-beside-a-dead-vm` (also with `rollout`). A new VM crashed during the next one's watch. The command said "Done", and deleted the old VM.

**Cause.** Each stage had its own watch, and the last check left out whatever had been created or restarted.

**Fix.** One watch lasts for the whole command. A rollout keeps its marks until every VM is created and checked, and goes back if one of its own fails by then. All are checked just before and after pruning.

**Cost.** More listings and health checks, and the marks stay for longer.

**Test.** `test_a_vm_that_crashes_after_its_own_watch_stops_the_pruning` in `tests/test_rollouts.py`.
