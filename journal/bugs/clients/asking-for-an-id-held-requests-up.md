# Asking for a VM's id held requests up

Found by the tester `pipes`, a model, in the fix that made Python's `call` and `vm send --number` name their VM. Cases: `numbered-send-needs-etcd`, `numbered-send-sticks-to-a-cut-host`, `cut-host-gives-a-deleted-vms-id` and `plain`.

**How it showed.** With etcd down, calls fell from 366 a second to 10. Numbered sends failed at a cut-off host, or took a deleted VM's id from it. A request that began with `--` and ended with `=` passed for an empty option.

**Cause.** Each request first asked for the id, which waits for etcd at any host but the primary.

**Fix.** A Python client asks only after half a second with no reply. `keel` asks up to four hosts. Both take the present id from a refusal, if no attempt is in doubt. Only an option's own letters make an empty option.

**Failed attempts.** The tester `last`, a model, broke the first version twice. A numbered send that went on without an id paid twice, and an id that was kept for ever made a new payment `Abandoned`.

**Cost.** While etcd is down, a send or a lone call through a backup waits 0.8 s.

**Test.** `test_calls_ask_for_each_vms_id_once_and_follow_the_name`.
