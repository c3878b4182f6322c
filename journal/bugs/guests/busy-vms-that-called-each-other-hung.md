# Busy VMs that called each other hung

**Found by** three testers (models). Cases: `two-vms-that-call-back-hang-for-good`, `busy-vms-that-call-each-other-hang-for-ever` and `vms-that-call-each-other-deadlock`.

**How it showed.** Two services with default settings and 30 clients each answered nothing, for good.

**Cause.** Each one's places were all held by requests that waited for the other. With large bodies, the guard on memory and a full inbox did the same.

**Fix.** Work that waits for another VM lends what it holds to the call that it waits for (`holder/loans.h`).

- Holders tell each other when each open request was taken and each call made. That shows which call descends from which, in a ring of any length.
  To lend to every calling VM would have lifted the concurrency of a service in the middle of a plain chain.
- Loans of places go one at a time, to the deepest call first. Each needs as much free memory as the open requests can have taken on average.
- A full inbox still takes the calls of VMs to which this one's calls lead.
- At the limit of open calls, the kernel lists the writes that it holds, and the holder lends room to those that the ring waits for. A third of the share goes to any of them,
  and the rest only to the ring's deepest. A fixed reserve would not do, since the second step of many chains would fill it.
- If no memory or room is left, and nothing in the ring is at work for 5 s, one call gets 503 `not-sent`. No finite room fits every chain, so the other choices were to wait for ever or to crash.

The first fix followed whole VMs and [rested on a timer](loans-of-places-grow-slow.md).

**Cost.** A service in a ring can get more requests than its concurrency. While calls wait in its inbox, its holder asks each VM that its own calls lead to, up to 25 times a second.
While an outlet to a VM is half full and other VMs call in, it makes ten more checkpoints a second. Many long chains with bodies near 1 MiB go slowly, and a few can get the 503.

**What is left.** A ring with no memory or room left still waits if one of its requests waits for a lock. From outside that is a slow request, which may yet end and free the rest,
so a refusal could fail ordinary work. Loans of room need level 8, and a program that 0.6.0 has started.

**Tests.** `tests/test_call_cycles.py`, `PlacesTest`, `WaitGraphTest`, the simulator's `CallCycle` and `CallCycleStorm`, and every 19th of its seeds.
The first test of `tests/test_open_waits.py` shows what is left, and is expected to fail.
