# Swaps that the kernel had accepted were dropped

Found by the testers `services` and `programs`, both models. Cases: `swap-is-dropped-when-its-caller-leaves` and `waiting-swaps-vanish-when-the-program-ends`.

**How it showed.** During a stall of the bank, a program posted swaps and waited for none. Those past the outlet's 1,024 were lost if they filled a sixteenth of the memory,
or if the program then ended. By reading, so was a second form on a connection that had been closed.

**Cause.** The kernel judged its room after the caller had left, when nobody could hear a refusal. And the waiting forms were only in the guest's memory.

**Fix.** A form that has been written is always kept. At the limit `connect` waits, as for a full backlog. An exit or a fatal signal first takes every whole form from the
connections, and waits until the host has them all.

**Cost.** One outlet's backlog then holds up new connections for all, since a connection does not name its outlet. A program that ends with a backlog stays `running` until the bank answers.

**What is left.** A kill from outside the kernel loses the backlog: for want of memory, or when `--finish-within` runs out. The host could keep it only if every holder allowed more open swaps. [A later change](../guests/a-kill-bypassed-the-kernel.md) narrowed that.

**Test.** `test_no_swap_is_dropped_for_want_of_room_or_at_the_end`.
