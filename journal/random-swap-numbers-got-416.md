# Random swap numbers got 416

Found by the testers `journal` and `services`, both models. Case: `k18-random-numbers-get-416`.

**How it showed.** After 45,000 swaps in a VM of 20 MiB, unused random numbers began to get 416, now and then and ever more often.

**Cause.** At its limit the set of used numbers closed its narrowest gaps. A counter never comes back to those, and random numbers do.

**Fix.** At that limit, a batch that falls into many gaps with many different steps is kept exactly, at about ten bytes a number. The console says so, long before any refusal.
At 16,384 numbers for each MiB, every new one below the highest gets 416. Counters are treated as before.

To demand a counter from the first swap would have been complete, but the released manual says that any numbers work within the limit.

**Cost.** Up to a sixth of the memory, only for such programs.

**What is left.** There is still a limit, nine times as high or more. Each random number has some 40 bits that nothing else implies, so bounded memory must end somewhere.

**Test.** `NumberSet.HoldsRandomNumbersUpToItsLimitAndThenRefusesThemAll`.
