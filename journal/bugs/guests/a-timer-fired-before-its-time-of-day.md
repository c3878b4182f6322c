# A timer fired before its time of day

**Found by** a tester (a model), by reading.

**How it showed.** If the wall clock goes back, as after a move to a host whose date is behind, a timer for midnight fires before it. A scheduler that then asks for the next midnight runs its batch twice.

**Cause.** A time of day was turned into a deadline on the monotonic clock once, when the timer was set.

**Fix.** The kernel's timers and the runner's own sleep read the clock again when they wake, and wait on if it is early. The kernel's sleeps and futexes did so already,
since a blocked call starts again from its top. The test covers all five ways.

**What is left.** A running guest keeps its kernel, so its timers are mended by its next restart. If the clock leaps forward, a wait still lasts until its old deadline.

**Test.** `Kernel.NoWaitForATimeOfDayEndsEarlyWhenTheWallClockGoesBack`. No namespace covers the wall clock, so it moves the saved monotonic clock forward instead.
