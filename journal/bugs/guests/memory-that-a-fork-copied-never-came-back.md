# Memory that a fork copied never came back

**Found by** a tester (a model), with a Python service and Redis.

**How it showed.** A service in 512 MiB used 219, took a snapshot in a child, and was later killed by a cache of 200 MiB. Stock Redis died so after one `BGSAVE`.

**Cause.** Saved pages were in the kernel's heap, which shrinks only from its top. And where the child had written, its dead bytes stayed beside the parent's saved copy until the parent touched the page.

**Fix.** Saved pages are [in slabs of one frame](../../decisions/guests/giving-memory-back.md), which go back when they are empty. The last process that is left takes its saved pages home, and discards what the others wrote. That copies at once what each touch would have copied later. While other processes live, dead bytes still stay until they are touched. The records of saved pages, about a twentieth of their size, may stay in the heap for the next fork.

**Test.** `ProcessMemory.WhatAForkCopiedComesBackWhenTheChildEnds`. Its first cache, of 15 MiB in a VM of 32, did not fit even where nothing had been saved. It now has 11, and about 5 fit without the fix.
