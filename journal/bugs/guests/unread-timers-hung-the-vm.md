# Unread timers hung the whole VM

**Found by** a tester (a model), with stress-ng.

**How it showed.** With 1,000 timerfds of 100 µs, a quarter of a second's work had not ended after 30 s.

**Cause.** A turn ends at the next timer. Serving all the timers took longer than their period, so each turn was over before it began.

**Fix.** After a round of timers, none is served for as long as that round took, up to a turn of 1 ms. Missed periods are counted as before. Rearming a timerfd only when it is read, as Linux does, would save the work too, but would leave the hang for timers whose signals are blocked. The cost is one more reading of the clock for each round, and such a guest still spends half or more of its time on its timers.

**Test.** `Signals.UnreadTimersLeaveTimeForTheProgram`.
