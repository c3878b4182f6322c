# A called VM's 4xx freed its key

**Found by** a tester (a model).

**How it showed.** A VM debited an account, and passed on its bank's 429 for the credit. Each keyed retry ran it again. So did a retry after two tries that
had timed out without reading a byte, and one after a crash and an acknowledgement.

**Cause.** Any 4xx of a VM was taken to mean that nothing was done, though the gateway no longer assumes that. And a 408 or 429 counted as had
once it had been offered to one retry, since a client may close after the status.

**Fix.** A VM's status frees a key only if it is 307 or 308, or its outlet declares it in `no_effect_statuses`. A VM's 4xx is no proof for `not-sent`
either. The kernel now tells the host when a status has been read, and only that counts as having had a 408 or 429.

**Cost.** A caller that retries a VM's 429 under the same key needs that declaration. A guest with an older kernel keeps the old guess about a refusal
until it restarts. An HTTPS service's 4xx is still believed, which the promises now name as a condition.

**Test.** `test_no_status_of_a_callee_frees_a_key_unless_its_outlet_declares_that` and the next in tests/test_vm_outlets.py, and
`test_an_unread_refusal_waits_through_retries_that_leave_too` in tests/test_call_keys.py.
