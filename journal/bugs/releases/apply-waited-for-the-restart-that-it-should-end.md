# Apply waited for the restart that it should end

**Found by** a tester (a model), with `apply-cannot-finish-a-program-that-outlasts-its-grace`.

**How it showed.** An `on-exit` program closed its port and never exited. The first apply was silent, and `--finish-within` and `--abort` both hung.

**Cause.** The command waited for any restart to end, from the time when each phase had a limit.

**Fix.** A VM's status says when its restart waits for a program. The command prints that reason, plans from such a VM, and replaces the restart with its own.

**Cost.** A listing every 2 s while no job of the command finishes.

**Tests.** `test_apply_says_why_it_waits_and_can_end_the_wait` in tests/test_kills.py.
