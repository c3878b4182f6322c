# The first process lost its range of numbers

**Found by** a tester (a model), in the case `the-manuals-ranges-end-in-416-for-the-first-process`: after 40,000 children had made a swap each, the first process's next one got 416.

**Cause.** At its limit, the set of used numbers closes its narrowest gaps. With a range for each process, the narrowest is the one ahead of the process that has counted furthest.

**Fix.** It spares the gap after each running process's latest number, or for one that has made no swap, the range that the manual gives it.

**Cost.** None. [Random numbers](random-swap-numbers-got-416.md) still run out, as they must.

**Test.** `test_the_first_process_keeps_its_range_however_many_others_have_swapped`.
