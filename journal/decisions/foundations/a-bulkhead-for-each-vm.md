# One VM's bad state halts that VM

The problem: a broken invariant, or an `.at()` that missed, ended the daemon. A VM's state is replicated, so each heir would have died in turn, with all its other VMs.
No input was known to do that. The options were weighed, and only the chosen ones built.

## Where to catch

| Option | Against it |
|---|---|
| In the event loop | The exception would unwind through the store's and the router's loops, which all VMs share. And nothing says whose it was |
| At the entries of `Vm` | Most ways into a primary pass it by: the router, the API's calls, and every callback from a machine, an outlet or the store |
| At each way into the primary | Built: `Bulkhead`. The innermost one catches, so a VM that calls another on the same host is not blamed for it |

`KEEL_ASSERT` still aborts. Only `KEEL_ASSERT_VM` throws, and it stands only where all that it protects goes with the primary.

A primary can be entered again from within its own callback, so a step may still be under way after a catch. `OutputCommit` throws that step out at its next cut or release.
The primary is destroyed only at the next tick. The destructor of `Calls` then reports nothing, since a report of "not sent" from a bad book could pay twice.
The price is that a call without a key, if it was in flight, is in doubt.

## Where the halt is kept

| Option | Against it |
|---|---|
| In the journal, like the halt after a bank's contradiction | That needs a checkpoint from the state that has just proved bad |
| In the record, and nobody holds the VM | Nobody would replace its lost replicas, or let a host drain |
| In the record, with a holder that has no primary | Built. The host claims the VM again, and the claim carries the fault, so there is no new swap and no new race |

If another host claims first, it meets the fault for itself, or else the fault was only in one host's memory and the VM runs. A start also leads to a new claim,
so a generation has a primary from its beginning or never.

The older halt is for good, and an import relies on that. So the status says which kind it is. A host of 0.6.0 cannot read that, and is told `paused` below level 9.

## What `check` asserts

A false alarm at a takeover would halt a VM that could have run, and no start would help. So the checks have only what the code relies on, and what all releases' states keep.
The simulator runs them at each tick, and fails a seed at any such halt. The tests' clusters do the latter too.

## Not covered

A wild pointer or an endless loop still costs the daemon. Noting the running VM in a signal handler, and halting it at its second note, was not built:
the heirs die within a second, before the first daemon is back to record its note.
