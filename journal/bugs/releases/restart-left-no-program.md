# A second restart, or a stop, left a VM with no program

Found by the tester `services`, a model. Cases: `superseded-restart-ends-the-old-program` and `stop-during-a-restart-keeps-the-failed-release`.

**Causes.** A later restart cancelled one that had sent `SIGTERM` and waited for `vm start`, before its own rehearsal. And a stopped VM's new program counted as up untried,
which ended the restart and its going back.

**Fix.** The earlier restart is kept until the later has passed its rehearsal, and the later sends no second `SIGTERM`. A stopped VM's restart answers as before, but
stays in `starting` until the program has been judged.

**What is left.** `keel vm start` exits 0 once the old release is back. The event `restart_failed` and `vm show` tell of it.

**Tests.** `test_a_failed_restart_does_not_cancel_one_that_waits` and `test_a_stopped_vm_goes_back_if_its_new_program_fails_once_started` in `tests/test_restart_ends.py`.
