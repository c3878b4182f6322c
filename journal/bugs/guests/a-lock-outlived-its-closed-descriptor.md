# A lock outlived its closed descriptor

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** One thread waited in `F_SETLKW` while another closed the descriptor. The wait then took the lock, and no `close` was left to free it.

**Cause.** A blocked call keeps its file, and nothing looked at the descriptor again.

**Fix.** If the descriptor no longer names that file when the lock is granted, the process's locks on the file end, and the call gives `EBADF`, as on Linux. A running guest keeps its kernel until its next restart.

**Test.** `AsOnLinux.NoLockIsLeftBehindAClosedDescriptor`.
