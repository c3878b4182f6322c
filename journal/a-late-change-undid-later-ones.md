# A late change undid later ones

**Found by** the testers core, clients, leads and tenants, all models. Cases: `deleted-vm-comes-back-by-late-create`,
`stopped-vm-started-by-late-repeat`, `a-frozen-host-carries-out-a-finished-call-again`, `late-forget-lets-a-payment-run-twice`,
`late-abandon-ends-later-requests`, `queued-command-runs-after-later-ones`, `late-assign-gives-a-name-back`.

**How it showed.** A change waited in a frozen, cut-off or busy host. Its caller repeated it elsewhere and went on, and then it was carried
out: a deleted VM paid again, a new one was deleted, a forgotten number ran twice.

**Cause.** Nothing looked at whether the caller was still there, or at how long the request had lain. A create did not look at its own
tombstone.

**Fix.** A handler asks the kernel whether the caller has closed: as it starts, before each forward or attempt, and before each swap of a
VM's goal. A change that lay unread for a second, by `TCP_INFO`, gets 503. A forwarded call is cancelled when its caller leaves. Hosts,
`keel` and the Python client end a given-up connection with a reset, so that the kernel does not deliver it when a link returns. A create
with a `request` is refused by its tombstone.

**Cost.** A change that is interrupted before it has begun is dropped, and an interrupted restart is no longer repeated at a new primary.
One more system call for each request, and a few for each change.

**Left.** Calls still do not name the state that they saw. A host that is cut from its caller just after it has read a change cannot see the
caller leave, and carries it out if it reaches the lease store or the primary again within its own waits, of 2 to 15 s. A move, cordon or
drain is checked only as its handler starts. A tombstone has only its last create's fingerprint.

**Test.** `test_no_change_is_carried_out_by_a_host_that_wakes_with_it`, which sends every changing route of the manual and so found `POST
/v1/revocations`, and two more in tests/test_calls.py.
`test_a_change_does_not_undo_later_ones_when_its_caller_is_cut_off_too` shows what is left, and is expected to fail.

**Found afterwards** by the tester repeats, a model. In `a-closed-change-arrives-when-the-link-heals`, an ordinary close let the caller's kernel
deliver a delete when the link returned, a round trip ahead of the close. A change on a connection that was quiet for 200 ms, the least time to a
retransmission, now begins only once the caller's kernel has acknowledged a TLS key update. A closed socket answers that with a reset. It costs such
a change a round trip and a delayed acknowledgement. A fixed wait was tried first, and failed when the close was lost once more. In
`an-export-cannot-be-restored-twice-under-its-name`, the tombstone refused a second import, whose `request` names its export, so imports are exempt.
Each has a test in tests/test_calls.py.
