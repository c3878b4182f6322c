# `vm start` exited with 0 although the new program had failed

Found by the tester `services`, a model. It was left over from the case `stop-during-a-restart-keeps-the-failed-release`.

## How it showed
A stopped VM was restarted. At `vm start` its new program failed, the old release came back, and the command reported success.

## Cause
The command waited for a program that was up, and nothing in a VM's status said that a restart had failed.

## Fix
The status has `restart_failure`. `vm start` exits with 3, and quotes it, if it appears during the start. A holder of 0.3.0 does not give it.

## Test
`test_a_stopped_vm_goes_back_if_its_new_program_fails_once_started` in tests/test_restart_ends.py.
