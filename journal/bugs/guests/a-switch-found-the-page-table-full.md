# A switch of processes found the page table full

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** In 32 MiB a worker made 1,500 guard pages in an inherited area, and its master then made 9,000 mappings. At the worker's next turn the VM was killed.

**Cause.** While the master runs, the worker's splits take no room in the table. Only changes to pages that both map kept room for them, so new mappings could take it.

**Fix.** While there are several processes, `mmap`, `munmap`, `mprotect` and `mremap` all keep that room, and give `ENOMEM` otherwise. A process beside others so gets at most seven eighths of the table, less the most that another has added.

It is still the most, and not the sum, so three processes can fill the table between them. Pages that forked workers take from each other count as regions too, and a sum would refuse ordinary mappings to a server with many workers. A full fix needs a count of the regions that each process hides.

**Test.** `ProcessMemory.NewRegionsLeaveRoomForAnothersGuardPages`, for three ways of adding regions. `tests/test_open_guests.py` shows what is left.
