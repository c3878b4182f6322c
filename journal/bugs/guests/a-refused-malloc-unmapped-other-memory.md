# A refused malloc unmapped the program's other memory

**Found by** a tester (a model), in the case `refused-malloc-unmaps-the-programs-memory`: after one `malloc` that rightly failed, confirmed balances read as 0.

**Cause.** Once a VM has had a child, the kernel moves the heap itself. A mapping over another process's addresses is made in parts, and could fail halfway.
So `brk` tidied up by unmapping the whole range that it had been asked for, with whatever the program had there. glibc tries `brk` when `mmap` fails.

**Fix.** `brk` tidies nothing. A mapping in parts first takes the pages that no process has, which are the ones that can lack memory, and gives back only those if it fails.
A refused `MAP_FIXED` over such addresses therefore keeps the old bytes too.

**Cost.** None.

**Test.** `ProcessMemory.AHeapThatCannotGrowChangesNothing`.
