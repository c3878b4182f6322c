# Growing a mapped file killed the guest

**Found by** the tester `guests`, a model, in the case `growing-a-mapped-file-kills-the-guest`: a 64 MiB VM had mapped 1 GiB ahead of a small file, and `ftruncate` ended it for lack of memory.

**Cause.** `ftruncate` cleared each mapping from the file's end to its own, and even reading an untouched page takes memory for it.

**Fix.** It clears only between the two sizes, and maps whole pages anew, which touches none.

**Left.** `read` and `munmap` still look at every page that a writable mapping has of the file.

**Test.** The end of `Files.ACallThatAsksForTooMuchChangesNothing`.
