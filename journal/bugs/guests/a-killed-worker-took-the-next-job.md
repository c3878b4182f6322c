# A killed worker took the next job

**Found by** a tester (a model), in the case `a-killed-worker-still-takes-the-next-job`. The same tester suspected that a futex's wake could go to a killed waiter, and it could.

**Cause.** A woken thread tried its blocked call again before it looked at its signals. A job that had come since the `kill` was read, and died with the worker. The process's other threads ran on too.

**Fix.** A fatal signal marks its process as it is sent, and takes its threads off the futexes' queues. The next turn of any of its threads only ends it.

**Cost.** None.

**Test.** `Signals.AKilledProcessReadsNothingMore` and `AKilledProcessUsesUpNoWake`. The first passed without the fix while it slept before the `kill`, because a sleep ends the turn.
