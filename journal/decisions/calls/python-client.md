# A client that is right about what happened

The inbox makes a repeat of (client, number) harmless. That leaves the client three jobs: never to reuse a number for
another request, never to use two numbers for one, and to notice a silent primary.

## Numbers

| Design | Fails when |
|---|---|
| A counter from 1 | The process restarts. An equal body then gets the old reply and never runs, silently |
| A random client name for each process | The VM has met 4,096 names |
| A counter in a file | The file is lost or restored |
| The time in nanoseconds, kept rising | The clock goes back past the floor, which gives `TooOld` and runs nothing |

The last was chosen. No numbering survives the caller's crash by itself, because the next process does not know that its
"pay invoice 7" is the earlier one. So the journal binds a key of the caller's to the number before the first send, and
keeps the reply, since a VM keeps only 8,192. Requests that arrive together share a sync.

A number also goes bad by waiting: 8,192 replies after a later number's, the floor passes it. A wrong guess was that a request
whose only attempt got 410 cannot have run, and so may take a new number. But a host's router repeats a request by itself
across a failover, and the first try may have run.

The first version renumbered after a 429. With 2,304 in flight against a full inbox, 92 to 1,124 of 27,000 requests still
ended in `TooOld`, most after waiting their turn for a handshake. Now a request that no host can have taken is renumbered
whenever it is about to be sent after a later number was answered. The same three runs gave none. A request that is
already in doubt must keep its number, and can still be too late.

## Silence

Probing `/healthz`, as `keel` does, finds a frozen host but not one that is cut off from its peers and still answers
clients. Asking a second host as well finds both, and costs nothing in correctness.

At first every waiting request did that for itself, dropping its oldest connection each 250 ms. With 256 in flight that
is a thousand TLS handshakes a second during any outage, at about 2 ms each. Under back-to-back faults `perf` put a third
of the client's time in libcrypto. Now one request of an inbox scouts at a time, and the rest follow when a host is heard from.
That first left requests on dead connections to a restarted host queueing for a turn to scout, so a request that others
have overtaken for a second now repeats itself, at doubling intervals.

| With 256 in flight and no fault, on a loaded machine | Requests a second |
|---|---|
| Every handshake at once; each silent request asks again | 3,333 |
| 16 handshakes at once; a host that answers other requests is not silent | 6,303 and 7,112 |

## Threads or asyncio

`http.client` needs a thread for each attempt, and a blocked one cannot be raced against another host. One event loop on a
thread of its own serves both blocking callers and futures. The price is thirty lines of HTTP, since the standard library
has none for asyncio. Threads were not built.

## Details that the manual leaves out
`forget` drops a key only if both this machine's clock and the cluster's say that it finished long enough ago. A damaged or empty journal is refused.

Once an attempt has gone unanswered, any later refusal is reported as `OutcomeUnknown`, as is a key or a `resend` given to a closed client.
A request stays bound to the VM that it was first sent to. If another VM takes that name, new requests go to the new one.
It also keeps its client's name, so any inbox can `resend` it, if its certificate's holder owns that name.

If one attempt at a change went unanswered, `call` returns 3 s
after the answer to another, so that the first cannot land after your next change. After `OutcomeUnknown`, wait those 3 s yourself. An empty `vm_id` sends none. One client uses at most one core.
