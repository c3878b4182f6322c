# A vast `munmap` removed the kernel

**Found by** a tester (a model), with stress-ng.

**How it showed.** A child's `munmap(NULL, -1)` crashed the whole VM. Linux gives `EINVAL`.

**Cause.** The runner clipped the range to its own addresses, and unmapped all of them, the kernel's too.

**Fix.** A range beyond Linux's addresses gets `EINVAL`. Within them the kernel's pages are passed over, as a gap. The kernel frees its own memory by `brk`, so it loses nothing.

**Test.** `ProcessMemory.AVastUnmappingSparesTheKernel`.
