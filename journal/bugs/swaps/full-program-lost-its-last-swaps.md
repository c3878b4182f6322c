# A program that crashed with its memory full lost its last swaps

Found by the tester `replies`, a model. Case: `full-program-that-crashes-loses-its-last-swaps`.

**How it showed.** With the bank stalled, a service wrote 5,000 forms on two connections, used up its memory and aborted. The bank got 1,024, and the console showed `std::bad_alloc`.

**Cause.** The kernel copied every form out of the connections at once, and ran out of memory. That skipped the wait for room, and the console line about it needed memory too.

**Fix.** A form stays in its connection until the outlet has room for it. Console lines allocate nothing.

**What is left.** If the kernel cannot allocate even for one swap or outcome, it gives up the rest and says so on the console.

**Test.** `test_no_swap_is_dropped_when_a_program_crashes_with_its_memory_full`.
