# Closing a mapped file dropped its flock

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** Four workers each lock, map, close, update and unmap a book. 200 deposits were confirmed, and the book had 50.

**Cause.** A mapping held only the inode. The locks of an open file end with that file, which on Linux every mapping keeps.

**Fix.** Each process's memory lists the open file of each mapping, of any kind. The list is cut as pages are unmapped, copied by `fork`, and moved by `mremap`. The first idea was to put the open file in the table of shared mappings. That table has one entry for all processes and none for a private mapping, so it could not say whose lock ends when. The cost is about 250 bytes for each mapping of a file. A removed file that is still mapped privately now keeps its blocks, as on Linux. A running guest keeps its kernel until its next restart.

**Test.** `MappedFiles.KeepTheirLocksUntilTheLastPageIsUnmapped`, which compares with Linux.
