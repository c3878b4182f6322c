# Deleted files kept their room

Found by the tester `earlier`, a model. Case: `deleted-files-keep-room`.

**How it showed.** A guest wrote 600 MiB and deleted it. A new replica and an export still took 600 MiB.

**Cause.** Hosts store each block that is not zeros, and a deletion changes only the bitmap.

**Fix.** The kernel notes the blocks that it frees. Two seconds later it makes zeros of those that are still free, 100 MiB a second, between the program's calls. It had been thought
that zeros cost as much as data, but a patch of zeros has 16 bytes. So no format changes. A rehearsal's runner refuses, since it holds all that is written.

**Cost.** Those checkpoints, and a bit for each block that waits.

**What is left.** The list is in memory. Blocks keep their room until they are used and freed again if an older kernel freed them, if the program ended first, or if the list had filled 1/64 of the memory.

**Test.** `Files.ADeletedFilesBlocksBecomeZeros`.
