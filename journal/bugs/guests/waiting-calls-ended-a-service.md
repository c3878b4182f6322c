# Large calls that waited for room ended a service

**Found by** a developer (a model), who looked for [this mistake](responses-that-came-together-ended-a-service.md) in the other direction.

**How it showed.** A service of 24 MiB sent one attachment of 1 MB in 40 calls at once, and ran out of memory.

**Cause.** Once 8 MiB of calls are open, the kernel refuses only the write that would complete another. It had taken all the rest of each body.

**Fix.** While large bodies come to over a third of the free memory, the kernel lets only one of them grow. If all threads block before that one is whole, another gets its turn.

A first try counted only bodies that were whole, and was blamed wrongly when the service still died. The test's own guest had made a copy of the attachment for each call.

**Cost.** A call of over 16 KiB to another outlet then waits too.

**Test.** `test_large_calls_that_wait_for_room_do_not_use_up_the_memory`.
