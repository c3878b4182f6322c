# A killed worker took its wake for a robust mutex with it

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A master unlocked a robust mutex, which woke one worker, and killed that worker before it ran. The second waiter stayed blocked on the free mutex in 11 and 12 of 12 rounds.

**Cause.** At a thread's end, its pending entry was treated like a held one. Linux also wakes a waiter if that entry's word has no owner.

**Fix.** Do the same. It costs nothing.

**Test.** `Signals.AKilledWorkerPassesOnItsWakeForAMutex`. Its first form slept until the workers should have been waiting, and mostly passed without the fix. It now counts the waiters.
