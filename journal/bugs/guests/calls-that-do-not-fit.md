# Calls that did not fit kept the disk's room

**Found by** the tester `guests`, a model. In `calls-that-do-not-fit-fill-the-disk`, a failed `fallocate` or writable `mmap` left the disk full. In `going-back-on-a-full-disk-gives-eio`, a folder that could not grow gave `EIO`, so going back did not use its reserve.

**Cause.** Holes were filled in many transactions, since their zeros had to wait in memory. libext2fs passed over a failed allocation of a block, and reported a later error.

**Fix.** Filling holes is one transaction. Its zeros go straight to blocks that are still free on the disk, where they harm nobody if it fails. A block that cannot be allocated fails the transaction with `ENOSPC`, whatever the library makes of it.

**Cost.** Each such block is read first, and written only if it is not zeros already.

**Tests.** `Files.ACallThatAsksForTooMuchChangesNothing` and `Volume.AFolderThatCannotGrowGivesNoSpace`.
