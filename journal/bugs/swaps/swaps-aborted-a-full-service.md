# Swaps aborted a service that had used up its memory

Found by the tester `programs`, a model. Case: `swaps-abort-a-service-whose-cache-is-full`.

**How it showed.** A service filled a cache until `malloc` failed. Some 3,900 swaps later its kernel aborted with `std::bad_alloc`, with payments made and unanswered.

**Cause.** The kernel remembers 1 MiB of outcomes and more, which then came out of the 1 MiB that is kept for system calls.

**Fix.** When under 256 KiB of that is left, it keeps only 128 KiB of outcomes, and its other records stop growing. [A failed allocation](../guests/last-ways-for-a-call-to-end-a-guest.md) now only waits.

**Cost.** In such a VM a late repeat gets `forgotten`, 410 or 416 sooner. It still makes no second swap.

**Test.** `test_swaps_go_on_although_the_program_has_used_up_the_memory`.
