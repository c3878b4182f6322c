# A delete that loses the lease store pauses its VM (open)

**Found by** a tester (a model).

**How it showed.** The lease store died between a delete's read and its write. The VM was not deleted, but answered nothing until the store was back,
and `keel vm show` said "starting the guest".

**Cause.** A delete stops the guest before it writes, and lets it go on only once a later write has fenced that one.

**Fix.** Only of the report: the VM is now `paused`, with the reason. The pause must stay.

**Why.** Take two runs, in both of which the VM's three hosts lose the lease store just after the primary has sent the write.

1. The write was lost.
2. It landed, and its answer was lost. Other hosts still reach the store, and answer 404 for the VM. A repeat of the delete succeeds there, and an operator may start its successor.

The three hosts receive the same messages in both, so they do the same in both. If the guest goes on in the first, then in the second a VM that is confirmed as deleted pays beside its successor, which promise 4 forbids: without the lease store it "stays paused rather than run twice".
It also confirms requests, and commits swaps, that are destroyed when its hosts read the tombstone, which promise 1 forbids.

| Other design | Why it does not help |
|---|---|
| Write an intent first | Some write is the last, and the two runs differ in that one |
| Let a VM that ran on take the delete back | No delete could then be confirmed, or a name or a copy freed, by reading the store |
| Let the replicas decide, and write the tombstone later | The VM answers nothing all the same, and is then deleted by a command that failed |

**Cost.** A VM that an operator has just tried to delete needs the lease store to go on.

**Test.** `test_a_vm_whose_delete_is_in_doubt_says_so_and_goes_on_with_the_lease_store` in tests/test_pending_output.py. tests/test_open_deletes.py shows the pause.
