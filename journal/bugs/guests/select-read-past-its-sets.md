# `select` read past its sets

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** `select(getdtablesize(), ...)` with an ordinary `fd_set` gave `EBADF`, so such a loop never saw its input.

**Cause.** The count was cut only to the limit of 65,536, so 8 KiB of the stack were taken for the set. Linux cuts it to the size of the process's table.

**Fix.** Cut it to the table's size, rounded up to a power of two, and at least 64. It costs nothing.

**Test.** `AsOnLinux.SelectLooksNoFurtherThanTheDescriptors`.
