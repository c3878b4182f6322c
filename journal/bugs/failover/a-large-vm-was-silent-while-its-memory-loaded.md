# A large VM resumed at once, and was silent while its memory loaded

Found by a tester (a model). Case: `a-large-vm-is-silent-while-its-memory-loads`. It is fixed for moves, and stays open for crashes.

**How it showed.** A service that adds up 1,600 MiB of accounts under a lock paid again 3.5 s after a crash. With 7,000 MiB it took 4 to 5 s, and 5.6 s after a planned move.

**Cause.** Each fault asked the daemon for 64 KiB and waited. Loading at leisure began only after a second, and a move's heir loaded nothing.

**Fix.** A move's heir loads the memory first, and a guest that faults hundreds of times in a row is read ahead of. [The design](../../decisions/failover/loading-memory-ahead.md) has the numbers, and what still stands in the way after a crash.

**Tests.** `Resume.APassOverALargeMemoryIsReadAheadOfTheGuest`, which fails without the reading ahead. `Resume.AnHeirHasTheMemoryBeforeTheMove`. `Resume.AnHeirKeepsNothingThatHasChangedSinceItWasLoaded`, which does not pass if the last changes are kept.
`StoreTest.AWatcherHearsOfMemoryAsItIsAppliedOrCopied`.

**Cost.** A planned move of a VM with over 64 MiB takes as long as its memory takes to load, and both hosts hold that memory meanwhile. The holder recruits no stand-in in that time. A runner that reads ahead takes up to 8 MiB more.
