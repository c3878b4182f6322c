# In a failover, a restart read its program from the operator's machine

Found by the tester `services`, a model. Case: `restart-in-a-failover-reads-a-local-file`.

**Cause.** `--program` is a path among the VM's files only if it has a root. A VM between two primaries shows no program, which the command took for "no root". It
exited 2, or would have sent a local file of that name.

**Fix.** The command waits up to 15 s for the VM to show its program, and otherwise fails as unavailable. A first version waited only in the states `paused` and `starting`, and the case
still showed: a VM whose primary is frozen can be `unknown`.

**Test.** `test_a_restart_in_a_failover_takes_its_program_from_the_root` in `tests/test_restart_ends.py`.
