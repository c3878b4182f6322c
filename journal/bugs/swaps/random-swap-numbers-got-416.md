# Random swap numbers got 416

Found by the testers `journal` and `services`, both models. Case: `k18-random-numbers-get-416`.

**How it showed.** After 45,000 swaps in a VM of 20 MiB, unused random numbers began to get 416, now and then and ever more often.

**Cause.** At its limit the set of used numbers closed its narrowest gaps. A counter never comes back to those, and random numbers do.

**Fix.** At that limit, a batch that falls into many gaps with many different steps is kept exactly, at about ten bytes a number. The console says so, long before any refusal.
At 16,384 numbers for each MiB, every new one below the highest gets 416. Counters are treated as before.

To demand a counter from the first swap would have been complete, but the released manual says that any numbers work within the limit.

**Cost.** Up to a sixth of the memory, only for such programs.

**What is left.** There is still a limit, nine times as high or more. No fix can remove it. A number that has been used must never make a second swap, so to accept
every unused one the kernel must know the used set exactly. There are C(2^63, n) such sets, so that takes at least 63 − log2(n) bits for each number: over 5 bytes at a million. A memory of
any size is therefore full at under 200,000 numbers for each MiB, with nothing left for the program. The disk is the guest's and is bounded too, and the bank never learns the numbers.
A filter that errs must err towards "used", which is the same 416. Past the limit Keel refuses, and does nothing; it has warned on the console since long before.

**Test.** `NumberSet.HoldsRandomNumbersUpToItsLimitAndThenRefusesThemAll`. `test_random_numbers_go_on_working` is expected to fail.
