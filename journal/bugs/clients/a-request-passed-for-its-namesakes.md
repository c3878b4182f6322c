# A request passed for one of its VM's namesake

Found by a tester (a model). Cases: `repeated-vm-send-pays-again-in-a-namesake` and `a-new-vm-confirms-its-namesakes-request`.

**How it showed.** A repeated `vm send --number` paid again in a new VM of the same name. A request with the deleted VM's id got the 200 of another request with
its number.

**Cause.** The command looked the id up by itself, which is what the 428 exists to prevent. A VM answered for any id if it knew the number, as only a copy
should.

**Fix.** The command refuses a chosen number for a reused name, until `--tag` names the VM. A VM answers only for its ancestors. A copy tags its own requests
with its id, so it answers for an ancestor only what it has inherited.

**Cost, and what is left.** Scripts that choose numbers need `--tag .ID` in a reused name. A host of 0.5.0 does not tell the command that a name is reused.
Python's `call` still looks the id up unless it is given `vm_id`, as its page says.

**Tests.** The first two in `tests/test_namesakes.py`.
