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

**A caller that is cut off too.** A host that lost its caller just after reading a change could not see it leave, and carried the change out if it reached the lease store
or the primary within its own waits, of 2 to 15 s. While a change is under way, the kernel now probes its caller each second and ends the connection after 3 s of silence. `keel` waits those 3 s
out after any change that went unanswered. Moves, cordons, drains and removals now also ask before each swap.
Having each call name the state that it saw would cost every command a read, and do nothing for `curl`. TLS key updates as probes would be finer, but Go's client ends a connection after 16 of them.
It costs a command 3 s more beside a host that fails in mid-call, and a change is dropped if two probes in a row are lost.

**Left.** A script that makes a contrary change within 3 s of being cut off from a host that still has the first. It has had no answer, so the two overlap. A tombstone has only its last create's fingerprint.

**Test.** `test_no_change_is_carried_out_by_a_host_that_wakes_with_it`, which sends every changing route of the manual and so found `POST
/v1/revocations`, and two more in tests/test_calls.py.
`test_a_change_does_not_undo_later_ones_when_its_caller_is_cut_off_too` and `test_a_command_outlasts_the_host_that_was_cut_off_with_it` cover the cut caller.
The first once left its caller connected and waiting, which was no bug; it now drops that caller's packets.

**Found afterwards** by the tester repeats, a model. In `a-closed-change-arrives-when-the-link-heals`, an ordinary close let the caller's kernel
deliver a delete when the link returned, a round trip ahead of the close. A change on a connection that was quiet for 200 ms, the least time to a
retransmission, now begins only once the caller's kernel has acknowledged a TLS key update. A closed socket answers that with a reset. It costs such
a change a round trip and a delayed acknowledgement. A fixed wait was tried first, and failed when the close was lost once more. In
`an-export-cannot-be-restored-twice-under-its-name`, the tombstone refused a second import, whose `request` names its export, so imports are exempt.
Each has a test in tests/test_calls.py.

That test then failed now and then, and was right to. The quiet was taken from the kernel's time of the last data sent, which a retransmission renews, and a dead link
makes the host retransmit its last answer too. It is now counted from when that answer was first written.

**`queued-command-runs-after-later-ones` now fails in its set-up.** Its first forget no longer waits behind the create, so the second finds nothing to forget, and exits with 3.
A copy that accepts that status gets one payment and one reply.
