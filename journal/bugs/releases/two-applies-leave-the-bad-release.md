# A second apply made the bad release the way back

Found by the tester `services`, a model, with the cases `two-applies-leave-the-bad-release` (also with `both`) and `old-file-cannot-take-back-a-hung-rollout`. After two commands overlapped, a VM kept a release that
answered 500, with no label, and the command said that all had gone back. After Ctrl-C of a release that hung, the old file exited with 5 for ever.

**Cause.** Nothing told one command's marks from another's. A mark was given up after one look at its VM, which could not see a hang.

**Fix.** A mark names its command. A command takes over the marks that its plan found, and checks that a mark is its own at each look and before it restarts a VM, takes one back or removes the mark. An interrupted
release goes through the whole watch before it may become the way back, and is withdrawn without sparing its requests.

**Why no lock.** A killed command could not release one, and the next would have to wait. Labels have no compare-and-swap, so a restart can still land after its command has lost the mark. That command then
sets the mark again if it is gone, and no command removes a mark from a release that it has not judged.

**Cost.** Both commands may exit with 5. A hang takes 30 s to judge. `keel` 0.3.0 does not respect owners.

**Tests.** `test_the_later_of_two_commands_takes_over_with_the_way_back` and `test_the_old_file_takes_back_an_interrupted_rollout_that_hangs` in `tests/test_rollouts.py`.

**The first case now fails in its set-up.** It waits for the bad release to reach the second VM. The probe of `GET /` stops that release at the first, and both VMs end on the good one, with no label.
