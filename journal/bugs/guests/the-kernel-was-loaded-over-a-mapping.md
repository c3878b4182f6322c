# The kernel was loaded over a mapping

**Found by** a tester (a model), in the case `first-thread-overwrites-a-grown-mapping`: starting an empty thread changed confirmed balances.

**Cause.** `mremap` grew a mapping in place wherever the pages were free, and the kernel's are free until it is loaded.

**Fix.** Neither `mremap` nor `brk` grows into those addresses. A guest that has done so under 0.5.0 gets its kernel above that mapping.

**Cost.** None.

**Test.** `Kernel.ItIsNeverLoadedOverAMapping`.
