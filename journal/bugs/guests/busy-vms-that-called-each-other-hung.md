# Busy VMs that called each other hung

**Found by** three testers (models). Cases: `two-vms-that-call-back-hang-for-good`, `busy-vms-that-call-each-other-hang-for-ever` and `vms-that-call-each-other-deadlock`.

**How it showed.** Two services with default settings and 30 clients each answered nothing, for good.

**Cause.** Each one's places were all held by requests that waited for the other. With large bodies, the guard on memory and a full inbox did the same.

**Fix.** A call from a VM to which this one's open calls lead gets in above the concurrency, one for each such call.

- Holders ask each other where their calls go, so a cycle may be of any length. To lend to every calling VM would have lifted the concurrency of a service in the middle of a plain chain.
- The latest call goes first, since it is the likeliest to be the end of a chain.
- Loans go one at a time, and each needs as much free memory as the open requests can have taken on average.
- Several requests may wait for one call, as behind a lock. So one more gets in after 2 s in which a call waits and nothing is lent, the next after 3 s, and so on.
- [A later fix](loans-ended-a-service.md) bounds the other loans.
- A full inbox still takes one call from each VM that has none waiting there.

A VM cannot call itself through an outlet, so that needs nothing.

**Cost.** A service in a cycle can get more requests than its concurrency. A cycle of three or more reads the lease store twice a second for each VM, while calls wait.

**What is left.** A cycle still waits if a service really has no memory for one more request. `keel status` then says so.

It also waits if handlers call back, and both VMs are at their limit of open calls, which is 8 MiB or 1,024 shared among the outlets. That is open, and no fix has been built. Room that is kept for calls back
would not do, since the kernel cannot tell which request a call is for. Refusing a call that has waited would fail calls to a VM that is only stopped, unless the holders first prove the ring closed.

**Tests.** `tests/test_call_cycles.py`, `PlacesTest`, and the simulator's `CallCycle` and `CallCycleStorm`. `test_a_call_back_passes_calls_that_fill_its_outlet` is expected to fail.
