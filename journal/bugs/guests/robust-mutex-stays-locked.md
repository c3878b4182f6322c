# A robust mutex never reported its dead owner

**Found by** the tester `guests`, a model, in the case `a-robust-mutex-never-reports-its-dead-owner`. The next thread to lock it waited for ever.

**Cause.** `set_robust_list` gave `ENOSYS`, which glibc ignores.

**Fix.** The kernel keeps each thread's list, and walks it when the thread ends. A static program names its first list before the kernel is loaded, so the runner keeps that one in the state page, where an older runner leaves it alone. It costs nothing.

**Test.** `Kernel.ARobustMutexReportsItsDeadOwner`.
