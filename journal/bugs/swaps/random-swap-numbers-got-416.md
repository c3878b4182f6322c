# Random swap numbers got 416

Found by the testers `journal` and `services`, both models. Case: `k18-random-numbers-get-416`.

**How it showed.** After 45,000 swaps in a VM of 20 MiB, unused random numbers began to get 416, now and then and ever more often.

**Cause.** At its limit the set of used numbers closed its narrowest gaps. A counter never comes back to those, and random numbers do.

**Fix.** At that limit, a batch that falls into many gaps with many different steps is kept exactly. Counters are treated as before.

The first fix kept such numbers in the guest's memory, which only made the limit nine times as high. From level 8 the kernel gives the first 35 million to the holder, which keeps them in a paged table.
A Bloom filter in the kernel rules most new numbers out. For the rest, the program's write waits while the kernel asks the holder.

To demand a counter from the first swap would have been complete, but the released manual says that any numbers work within the limit.

**Cost.** Only for such programs: up to 2 GiB on each replica, and a sixteenth of the memory, up to 4 MiB. As the filter fills, more swaps take an extra checkpoint.

**What is left.** There is still a limit, and no fix can remove it. A number that has been used must never make a second swap, so to accept
every unused one Keel must know the used set exactly. There are C(2^63, n) such sets, so that takes at least 63 − log2(n) bits for each number, and any room fills.
Past the limit Keel refuses, and does nothing. It warns on the console once the table is full.

**Still open: tight memory.** Found by a tester (a model). A guest of 8 MiB with eight more threads and 200 connections got 416 at swap 39,404, where it had lasted until 58,939 without the paged table. With 9 MiB it passed 120,000.
From reading the code, the kernel pages nothing unless an eighth of the memory is free for the filter, and closes gaps for good whenever memory is short. No fix has been tried.
`test_random_numbers_go_on_working_where_memory_is_tight` is an expected failure.

**Tests.** `test_random_numbers_go_on_working`, `test_no_random_number_makes_a_second_swap_after_a_move_or_in_a_copy`, `UsedNumbersTest` and `NumberSet.HoldsRandomNumbersUpToItsLimitAndThenRefusesThemAll`.
