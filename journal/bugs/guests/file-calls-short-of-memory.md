# File calls half happened when the kernel's memory ran out

**Found by** the testers `guests` and `leads`, both models.

| Case | Showed |
|---|---|
| `closing-a-deleted-file-corrupts-the-file-system` | Another file overwrote a confirmed payment |
| `a-failed-ftruncate-still-cuts-the-file`, `a-failed-writev-still-appends` | A call gave `ENOMEM` and had changed the file |
| `a-write-aborts-the-guest-when-memory-is-short` | `std::terminate` |

**Cause.** A transaction was taken back by opening the volume again, which allocates, and only if it had recorded a block. `std::bad_alloc` crossed libext2fs, which also does not check some of its own allocations.

**Fix.** The bitmaps stay on the disk, as blocks of the transaction. Taking one back then only reads the superblock and the descriptors again, and empties the cache of inodes.
The library's buffers come from 64 KiB that are set aside when the heap is full. What fails in a function that it calls is remembered, and fails the transaction.
`open`, `writev` and the table of locks allocate before they change anything, or report what they did. A `write` takes less when memory is short.

**Cost.** 64 KiB of each VM with a root, less the bitmaps that it no longer holds.

**Wrong guesses.** A plain bitmap in memory would take 12 MiB for the largest disk, which the smallest VM does not have. Without one, `ext2fs_expand_dir` refuses to work, so the volume writes a folder's next block itself.

**Test.** `Files.ACallThatFindsNoMemoryChangesNothing` refuses each allocation of 21 calls in turn, in the real kernel, compares the files, and runs `e2fsck`.
