# Asking for a VM's id held requests up

Found by the tester `pipes`, a model, in the fix that made Python's `call` and `vm send --number` name their VM. Cases: `numbered-send-needs-etcd`, `numbered-send-sticks-to-a-cut-host`, `cut-host-gives-a-deleted-vms-id` and `plain`.

**How it showed.** With etcd down, calls fell from 366 a second to 10. Numbered sends failed at a cut-off host, or took a deleted VM's id from it. A request that began with `--` and ended with `=` passed for an empty option.

**Cause.** Each request first asked for the id, which waits for etcd at any host but the primary.

**Fix.** A Python client asks once for each VM. Both take the present id from a refusal, if no attempt is in doubt. Only an option's own letters make an empty option.

**Cost.** A numbered send that gets no id in 2 s goes without one, as it did in 0.3.0.

**Left.** A send with no number still exits with 4 at a host that is cut off. It has sent nothing. That has no test.

**Test.** `test_calls_ask_for_the_id_once_and_follow_the_name`.
