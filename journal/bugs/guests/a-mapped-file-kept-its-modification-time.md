# A mapped file kept its modification time

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A reader that reloads a file on a new time quoted 100 after the rate had become 125, by a store and `msync`.

**Cause.** The file was touched only when it was mapped, since the kernel does not see stores.

**Fix.** It is also touched at `msync`, and when a writable shared mapping ends or becomes read-only. That may move the time although nothing was stored. Comparing with the disk cannot tell, because a checkpoint may have mirrored the page, and a digest would cost a pass over the mapping at each `msync`. A running guest keeps its kernel until its next restart.

**Test.** `MappedFiles.GetANewTimeOnceAStoreIsPublished`.
