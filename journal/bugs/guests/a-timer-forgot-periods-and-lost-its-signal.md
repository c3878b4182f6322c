# A timer forgot missed periods, and a new one lost its signal

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A program that adds `timer_getoverrun` accrued 10 of 28 periods. A timer that was made after another had been deleted with its signal pending never fired.

**Cause.** An expiry that found its signal pending was dropped, and the overrun was that of the last expiry. A new timer took the deleted one's id, so the pending signal passed for its own. Two timers with one standard signal shared a place too.

**Fix.** Each timer has a place of its own among the pending signals, where its expiries add up. `timer_getoverrun` gives the count of the signal that was last taken. Ids come from a counter. A running guest keeps its kernel until its next restart.

The first fix left a deleted timer's signal pending. A second tester (a model) found that five such timers then left five signals, and that nothing bounded the list. `timer_delete` and `exec` now drop the signal.

**Test.** `Signals.ATimerLosesNeitherItsSignalNorAPeriod`, which compares with Linux, and `Signals.ADeletedTimerLeavesNoSignal`.
