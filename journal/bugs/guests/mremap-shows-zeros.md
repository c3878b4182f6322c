# mremap of a private mapping showed zeros for the file

**Found by** the tester `guests`, a model, in the case `mremap-of-a-private-mapping-reads-zeros`: a program confirmed a total of 512 for 1,536.

**Cause.** A private mapping is a copy that does not remember its file, and the runner grew it like anonymous memory.

**Fix.** The runner refuses to grow it, with `ENOMEM` and a line on the console, as the kernel does for shared mappings. So running guests get the fix too.

**Cost.** A program must map the file afresh.

**Test.** `Files.ACallThatAsksForTooMuchChangesNothing`.
