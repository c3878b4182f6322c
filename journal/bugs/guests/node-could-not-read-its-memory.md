# Node's `process.memoryUsage()` threw

Found by the tester `faults`, a model, with no case.

**Cause.** Node reads its resident set from `/proc/self/stat`, which a guest did not have.

**Fix.** The kernel gives that file, with the VM's memory and how much of it is not free. Its other fields are fixed.

**Test.** `test_a_program_can_read_how_much_memory_it_uses` in `tests/test_restart_ends.py`.
