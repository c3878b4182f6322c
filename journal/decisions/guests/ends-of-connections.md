# When a program with TCP connections ends

**The problem.** A prototype's restart lost 195,643 of 200,011 written bytes to a slow reader, and called the end clean. Linux goes on delivering after a program's exit,
but here the kernel ends with the program. Keel also sees no payments inside a connection, so it cannot list them as it does swaps.
[The manual](../../../docs/guide/ending.md#tcp-connections) has the rule. Only the chosen side of each question was built.

## Who knows what was lost

| Option | Against it |
|---|---|
| The primary compares the sequence numbers that it has seen | It cannot see bytes that are written but unsent, or received but unread |
| The kernel gives the counts with each connection's end, and only once the program has ended | The first plan. It misses a `close` just before the exit, and bytes that outlast their connection in the program's socket |
| The kernel reports each loss as it happens, and says last of all that it has drained | Chosen. Without that last note the end is unclean, so a way of ending that nobody thought of fails safe |

Which losses count is the holder's decision. To count all of a server's life would hold it at every restart, since a client that leaves before its reply is an everyday event.
To count the last few seconds would rest on a timer. So an end answers for all since its `SIGTERM`, and one that comes unasked for the whole life.

| The program | What happens | Test |
|---|---|---|
| Exits, crashes or closes with bytes unsent | They are delivered, through failovers too | `AnEndWaitsForASlowReader…`, `test_a_restart_loses_no_written_byte…` |
| Exits with bytes unread | The written ones are delivered, and then the peer is reset. Unclean | `UnreadBytesAreReported…` |
| Closes with bytes unread, just before | The peer is reset, as on Linux. Unclean | `WhatACloseLoses…` |
| Meets a peer's reset, before the drain or during it | Unclean | `APeersResetIsReported…` |
| Is killed, or its drain is | One more second, and then unclean if a byte is left | `AKillEndsTheDrain…` |
| Runs out of memory | The kernel may be amid a call, so it does not drain. The primary resets the peers. Unclean | `AnEndThatTheKernelCannotSeeTo…` |
| Is stopped, and would have to send | The restart is refused, as for a swap | `test_a_stopped_vm_sends_nothing…` |

The first plan also reset every connection after the drain. But a peer may drop what it has acknowledged and not yet read when a reset comes, so the primary only forgets them.

## What an acknowledgement covers

An acknowledgement names an id, and may come late or twice. Data on a connection takes no id, so the number that an operator was shown before some data is the same as the one after it.
Any rule by which that number clears "has exchanged data", or "has strayed", lets an old command cover new payments.

| Option | Against it |
|---|---|
| Give the data an id whenever an operator looks | The ids of a living program's swaps are its kernel's serials, which would all have to shift. And a busy connection has new data before any answer can come |
| No acknowledgement covers a living program's data | Chosen. The data gets its entries, with new ids, at the program's end. The price is that such a program needs `on-exit` to be restarted without a hold, and `--accept-loss` to be deleted |

## A copy

The table of connections names its VM, so a copy's device starts empty and resets whatever the guest's memory still has. That stops a copy from going on with a stream,
but not from dialling again. So a VM that has ever had rules is held after an import or a forced recovery, as one with calls is.
