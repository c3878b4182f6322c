# A Python `call` paid again in a new VM

Found by the tester `clients`, a model. Case: `python-call-pays-again-in-a-new-vm`. The same in `keel vm send --number` was its lead.

**How it showed.** A caller's link dropped while its VM was deleted and made again. `Client.call` repeated the request by itself, and the new VM paid it again.

**Cause.** Only `Inbox`, and a `vm send` that drew its own number, named the VM's id.

**Fix.** Both now ask for the id first, and name it in each attempt. `call` ends in `Abandoned`, and takes `vm_id` for repeats across calls. The command's advice carries the id in its tag. The tests' harness names no VM, so it still stands for a plain HTTP caller.

**Cost.** One more round trip for each.

**Test.** `test_a_call_is_not_repeated_in_a_new_vm_of_the_same_name` and `test_a_command_with_a_number_is_not_repeated_in_a_new_vm_of_the_same_name`.
