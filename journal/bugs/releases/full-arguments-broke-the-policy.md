# Arguments near their limit made every restart by policy fail

Found by the tester `access`, a model, with no case.

**Cause.** The policy adds `KEEL_RESTARTS` to arguments that were accepted without it, and the loader counted it against the limit.

**Fix.** The loader does not count it, which also mends VMs that exist.

**Test.** `test_a_policy_restarts_a_program_whose_arguments_fill_their_limit` in `tests/test_restart_ends.py`.
