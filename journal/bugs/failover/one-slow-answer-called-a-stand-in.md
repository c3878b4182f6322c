# One slow answer called a stand-in

Found by `StandIn.NoneIsCalledWhileEveryMemberIsSlow`, which is also its test, after a change to the store's sweeps had shifted the simulator's draws.

**How it showed.** With disks of 6, 6 and 5 MiB/s, the third got a stand-in, whose copy only added to the load.

**Cause.** The others must be eight times as fast, but a path's speed is that of its latest answer. One that had waited behind a burst gave 1,512 ms for a MiB, against 162 ms.

**Fix.** The difference must have held for half a second. That lies within the 2 s for which a slow backup is watched anyway, so it seldom costs time.
