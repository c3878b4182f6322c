# A write to a file that another process mapped failed after it was made

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A master wrote to a file that its worker had mapped. `pwrite` gave `EFAULT`, the file said 250, and the mapping still said 100.

**Cause.** Once the page table is crowded, a process's view covers its small gaps with its neighbours' kind of page, which saves regions. That covered the worker's shared mapping with pages that are copied on write. The kernel then could not write through it, after the disk had changed.

**Fix.** A gap with a shared page is never covered. Each such mapping costs the table up to two regions more.

**Test.** `ProcessMemory.AWriteReachesAnothersMappingInACrowdedTable`. Its first form crowded the table with scattered writes, as the tester had, and passed without the fix: that way settles just at the threshold. Guard pages crowd it every time.
