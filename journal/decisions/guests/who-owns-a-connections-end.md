# Who owns a connection's end

## The problem

Testers (models) showed four losses at a connection's end. In each, one part had accepted bytes and then dropped them: the guest's stack at an abort, the drain after a second, and the tunnel in each direction.
The rule that was missing: what a write or an acknowledgement has accepted is delivered, or is reported as lost. So is the end of a stream that has carried data.

## An abort

| Option | Why not, or why |
|---|---|
| Send once what the windows allow, and then reset, as Linux in effect does | The packets wait for a commit. If the primary dies just after that, they never leave, and no connection is left to repeat them. The bytes would also count as lost although they mostly arrive |
| **Deliver until all is acknowledged, and then reset** | It holds through a failover, and the loss that it reports is a real one |

The second needs a bound, since a peer may read only after it has written all. It gives up after 3 s without progress.
The first version gave silence the usual 15 tries. That was wrong: programs also abort to cancel a request, and [a late repeat paid twice](../../bugs/connections/an-aborted-payment-arrived-later.md).

## A tunnel that cannot pass bytes on

| Option | Why not, or why |
|---|---|
| The relay tells the primary what it has dropped | A job that writes and exits is judged before the local peer's reset comes. The report can also be lost in a failover, or die with the relay |
| That, and the relay holds back only the ACK of the FIN | It closes the race for a plain close, but not for an abort. The drain cannot see a slow reader's progress, and gives up after 30 s |
| **The relay acknowledges only what the local peer has** | The guest's kernel then counts losses as it does by address. It needs no new message, and holds for old kernels, old hosts and a relay that is killed |

The first two were only reasoned through. The third has three traps.

- Linux wakes nobody for an acknowledgement. The relay asks `SIOCOUTQ` when a reply comes, and otherwise after 5 ms, or 0.5 ms in a stream, backing off to 100 ms.
- The guest repeats what is not acknowledged, and would run out of tries at a slow reader. So a repeat of the first such byte is answered with a shut window until all is confirmed.
- With that window shut, the guest's own ACKs and resets carry numbers from before the relay's next byte. The relay must accept them from the last byte that it has confirmed.

The other direction cannot be done so, because Linux acknowledges the local peer by itself. There the relay delivers all that its socket has before it passes on a reset.

## When a FIN counts as lost

The first draft counted every FIN that was not acknowledged. That would hold a job whose bank answers and then aborts, as some proxies do, or whose pool has a connection that the bank closed long ago.
Such a peer waits for nothing. So a reset is no loss if the peer had sent its own FIN, or if it has the ACK flag, which a live socket sets. A bare reset says only that someone does not know the connection, and that may be a firewall.
