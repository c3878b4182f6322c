# A withdrawn run started on going back

**Found by** a tester (a model), with `a-withdrawn-run-starts-after-a-failed-restart`.

**How it showed.** A held run was replaced with `--kill`, since its payee had been paid. Its replacement failed, the restart fell back to it, and it paid again.

**Cause.** A run that never began gives its name back, and going back took a free name for leave to run.

**Fix.** Going back and a failed restart load a job as ended, whatever its record says. The name stays free, the status calls the run withdrawn, and a restart or a file that brings it runs it.

**Cost.** A job that was pending when a rollout failed needs its file applied again.

**Replaced tests.** The tester's script used `--connect` to skip the rehearsal, which [now runs](a-vm-that-may-dial-was-not-rehearsed.md) and refuses its faulty run earlier. The test below reaches the same failed start with `--up-after 0`.

**Tests.** `test_a_run_that_was_withdrawn_starts_only_when_it_is_brought_again` in tests/test_starts.py.
