# Private mappings showed stale bytes

**Found by** a tester (a model), in the cases `discarded-private-pages-keep-their-bytes` and `a-forked-childs-fixed-mapping-is-stale`.

**Cause.** `MADV_DONTNEED` took a read-only copy of a file for one that had never been written. And a mapping over another process's addresses was filled from the disk alone, without the latest stores to a shared mapping.

**Fix.** The page table remembers that a copy was writable, and the call is then refused on the console, as for a writable one. A copy does not remember its file, so it cannot be read again.
On a shared mapping the call now succeeds, as it has nothing to discard. Every fill sees shared mappings' stores.

**Cost.** None. A runner of 0.5.0 keeps the new bit, but neither sets nor heeds it.

**Test.** `ProcessMemory.ADraftThatCannotBeDiscardedIsRefused` and `ANewMappingShowsWhatWasStoredThroughAnother`.
`AsOnLinux.RandomCallsBeforeAndAfterAFork` guards the kind. Its first form also probed pages that only the other process maps, which the manual says are not protected.
