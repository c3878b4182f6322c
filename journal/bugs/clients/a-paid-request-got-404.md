# A paid request got 404

**Found by** the testers clients and leads, all models. Cases: `paid-requests-are-refused-when-their-vm-is-deleted`,
`paid-request-gets-404-after-a-restore`.

**How it showed.** When a VM was deleted, or the lease store put back to a namesake's tombstone, requests that the bank had paid got 404,
and the Python client dropped them from its journal.

**Cause.** The router ended every waiting call with `not_found`, whether or not a primary had had it, and upgraded only three kinds of
refusal after a second try. A tombstone was believed without the check that a missing key gets. Operators' routes forgot their doubt in the
same way.

**Fix.** A call that may have reached a primary ends as `unknown`. A host that drops a call untouched says so with `Declined`, so a stale
record does not cause needless doubt. After a second try only `conflict`, `too_old` and `abandoned` stand. A tombstone waits for the store's
check. `on_holder` reports every refusal after doubt as `unknown`.

**Cost.** Reading a tombstone takes one more round to the lease store. Below level 6, a request for a VM that was just deleted may get 504
once.

**Test.** `test_a_request_that_was_taken_is_not_refused_when_its_vm_is_deleted` in tests/test_calls.py.
