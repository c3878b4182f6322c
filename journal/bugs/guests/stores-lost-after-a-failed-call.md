# Stores to a shared mapping were lost after a failed call

**Found by** the testers `guests` and `leads`, both models, in the cases `failed-fixed-mmap-loses-later-writes`, `full-disk-loses-stores-to-a-mapping`, `a-failed-ftruncate-loses-later-stores-to-a-mapping` and `madvise-zeroes-a-mapped-file`.
The mapping stayed usable and `msync` returned 0, but after a restart the file lacked confirmed stores, or held zeros.

**Cause.** The kernel changed its table of mappings and the runner's list of mirrors before the step that could fail, and its undo was partial and could itself fail. At the limit of regions the runner silently did not mark a copy as a file's, so `MADV_DONTNEED` zeroed it.

**Fix.** The memory for the list of mirrors is reserved first, so telling the runner cannot fail. A call that unmaps or replaces puts the mappings back if the runner refuses it. A file's growth and the blocks under its mappings are one transaction, which leaves nothing to undo on the disk.
The runner marks a whole region even at the limit, and the kernel fails an `mmap` whose pages it could not protect or mark.

**Cost.** The list of mirrors is kept twice. A `MAP_FIXED` mapping for writing fills its holes before it asks for memory, so they stay filled if it then gets `ENOMEM`.

**Tests.** `Files.ACallThatAsksForTooMuchChangesNothing`, `Files.ACallThatFindsNoMemoryChangesNothing` and `Files.AdviceDoesNotWipeTheLastMappingThatFitted`.
