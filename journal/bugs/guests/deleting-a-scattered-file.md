# Deleting a large or scattered file ended the program

**Found by** the tester `guests`, a model, in the cases `deleting-a-log-aborts-the-guest`, `a-deleted-log-keeps-a-small-vm-from-starting` and `deleting-a-large-file-ruins-the-vm`. In the last two the program could never start again.

**Cause.** The bitmap of blocks was a tree with a node for each run, and libext2fs aborts when it cannot allocate one. A file was freed in one transaction, which held every block of its extents, and a mount failed if that did.

**Fix.** The bitmaps stay on the disk ([file-calls-short-of-memory.md](file-calls-short-of-memory.md)). A block that is freed leaves the transaction, so cutting a file needs 4 KiB for each 128 MiB of the disk that it touches.
An orphan is freed after its name has gone, from its end, in halves for as long as memory is short. If even that fails, the next change tries again, and neither the call nor the mount fails.

**Rejected.** Linux also cuts a file in steps through the list of orphans. A released kernel would take such a file for a deleted one, so `ftruncate` stays one transaction, and may give `ENOMEM`.

**Cost.** An `unlink` is three transactions. Freeing millions of extents still stops the guest's threads for many seconds.

**Test.** `Volume.AScatteredFileIsCutInASmallTransaction`.
