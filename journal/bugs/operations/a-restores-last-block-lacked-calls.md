# A restore's last block failed for a VM that makes calls

**Found by** a tester (a model). Cases: `restores-last-block-fails-for-a-vm-that-calls`.

**How it showed.** The runbook's last block of a restore, and of an import, left such a VM halted.

**Cause.** The blocks lacked `--calls`, and their tests had no VM with an outlet for calls.

**Fix.** Each block that accepts has `--calls`, after the text that asks for the books to be compared.

**Cost.** None.

**Test.** `test_restoring_a_vm_that_is_held_for_calls` in tests/test_runbook.py.
