# Calls between VMs

## The problem

One VM could reach another only through an HTTP outlet that led to the gateway. That needs certificates and room for keys, and leaves a call in doubt after a
power cut or half a key's lifetime, although both ends are Keel's and the inbox can know a repeat for good.

## Where the reply is kept

| Option | Verdict |
|---|---|
| Among the inbox's latest replies | No. Other traffic pushes it out while the caller is paused |
| Under an idempotency key | No. Keys expire by a clock, and leave their log in order, so one paused caller would hold all the room |
| As an awaited reply, whose sender is never given up | Chosen. It needed no new table and no new message |

Awaited replies have 16 MiB, after which the callee's guest waits. So a caller that is paused with that much to fetch stops its callee. The alternatives were to give it up after
a time, which puts calls in doubt, or to reserve 1 MiB for each open call, which allows 16 at once. Large responses are mostly to reads, so those are not awaited, and run again if they are forgotten.

## Who says that a reply may go

The next request does, by its list. For the last one, the first plan was a message from the caller. It would have needed a note in the caller's state for each name, and a commit
at both ends to clear it. It would also have leaked after a forced recovery of either VM, or the caller's deletion. So the callee asks, after 3 s of silence or as soon as it is short of room.
The answer names calls that have ended, and is no new list: that fact stays true however late it arrives, and whichever holder gives it.

Lists used to be recorded only before a reply. That is too late here. The callee can fail over with the request taken, and reply before the caller is heard again. So a VM's list is recorded when its request is taken.

## Which VM is meant

A name can pass to another VM, whose inbox would run a repeat as new. So the checkpoint that lets a call leave also has the callee's id. The host usually knows that already, and
a call costs one commit at each end. Only the first from a host costs a question and a second commit. "That is another VM" is believed only from the lease store, since a deleted namesake may still be running.

## What stays in doubt

No failure of hosts leaves a call in doubt. But the callee's own program can crash with the call, and Keel cannot know how far it got. Passing that on as an ordinary 502 would have
let the caller's retry, with the same key, pay again. So it is listed like any call in doubt. So is a call whose callee is deleted after it may have arrived.

A VM's call to itself is refused. Each would hold one of its places for requests while waiting for another, and its own port does the same job.

## What the storm found

One of its first 40 seeds paid twice. The program had repeated a key seven seconds after it had had the 201. Meanwhile over 4 MiB of other responses had made the caller forget that call, so it
was sent as a new one. The manual stated that limit, but only a service with keys makes it harmless. At other outlets the response now goes and the key stays, so the repeat gets 409.
The storm allows that answer to a repeat, and nothing else in it changed. `OwedCallsOutlastTheirResponsesAndAllThatIsNotOwed` now gives its calls an outlet with keys, where the old rule holds.

## Figures

From one run of `harness.gateway_bench --only vms`, on four cores of a busy machine with disks in RAM, so they only show the way. A request through the gateway that made one call to another VM took
2.4 ms at the median, against 2.0 ms with a call to an HTTPS service. With 64 clients there were 1,519 a second, against 1,699.

## Details that the manual leaves out
A VM that turns a call away is believed only if it has had the same primary since the call was first sent. Otherwise that call is in doubt too.

The called VM keeps each response until the caller has committed it, however long that is paused or stopped,
and serves others meanwhile. Deleting the caller gives the responses up. So do `keel vm abandon` and `keel vm forget`, with its names from
`keel vm clients`, which can leave those calls in doubt. Once a VM has heard from a recovered caller, it takes no new call from the hosts that were given up.

A request that waits for a call in a ring lends its place to the calls that come back. A call that a ring waits for may also pass the limit of open calls, by as much again.

Keel infers which call a request waits for from the order of requests and calls. Locks can mislead it. It then lets another call in after
each second in which no request has ended, or each five seconds if memory is short. A request that waits for a lock counts as at work.

One of the ring's calls gets 503 `not-sent` after each five seconds in which nothing moves, if:

- the service has as many requests at work as it was to leave memory for, whether they wait for a lock or are only slow; or
- every request in the ring waits for another, and there is no memory or room for one more.

A stopped VM causes no such refusal. While one of the ring's VMs has several requests open and more calls than requests, a refusal takes a minute, and none is made for lack of room.
