# Reading a file into its own mapping lost stores

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A program shifted its records down with `pread` into the file's own mapping, and lost 40 of 60.

**Cause.** A read copied the disk's stale bytes to the buffer, and then laid the mapping over them, which it had just overwritten. Reading the code showed the same in `write` from a mapping that `mprotect` had cut in pieces: they were updated in the order in which they had been cut.

**Fix.** When the buffer lies in a mapping of the same file, both calls move one page at a time through the kernel's stack, in rising order, as Linux does. Writing the mapping back first was rejected, since it can fail for lack of memory, and would not have mended `write`. A running guest keeps its kernel until its next restart.

**Test.** `MappedFiles.CanBeReadIntoAndWrittenFromThemselves`, which compares with Linux.
