# Freeing pages after a fork ended the VM

**Found by** a tester (a model).

**How it showed.** A program forked, and then freed every other page of 312 MiB. Its VM of 1 GiB ended for lack of memory.

**Cause.** Each freed page became a region of the page table, which has room for 65,536. Scattered writes were already taken in ever larger runs, but `madvise`, `munmap`,
`mprotect` and a fixed `mmap` were not bounded at all, and a change to shared pages could not fail.

**Fix.** Once regions are many, a process first takes the whole aligned run around the pages that it lets go, as for a write. Pages that it alone holds are zeroed in place.
Its view covers its own small holes where another process has pages. Mappings that really differ get `ENOMEM` at seven eighths of the table, as Linux's do at its limit.

**Cost.** The neighbours of a freed page may be copied.

**Tests.** `ProcessMemory.NorDoesFreeingEveryOtherPage` and the two after it.
