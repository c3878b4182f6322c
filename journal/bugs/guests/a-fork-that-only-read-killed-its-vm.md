# A fork that only read killed its VM

**Found by** a tester (a model), in the cases `reading-after-a-fork-doubles-memory-and-kills-the-vm` and `a-forked-report-kills-a-vm-with-memory-to-spare`.

**Cause.** After `fork`, a writable page was absent to both processes, so even a read copied it. And pages that were taken one by one each needed a region, until the page table was full.

**Fix.** Such a page is now absent only to a write. To show it as read-only would not do, since the runner writes to a thread's memory in calls that the kernel never sees.
So it takes a new bit, format 4 of the image, and level 8.

Once scattered pages fill a quarter of the table, pages are taken in aligned runs, whose length doubles as it fills further.

**Cost.** Many scattered writes copy more than Linux would. An export of a VM that has started a process at level 8 needs that level. Below it, reading still copies.

**Test.** `ProcessMemory.ProcessesThatOnlyReadShareTheirPages` and `ScatteredWritesDoNotFillThePageTable`.
