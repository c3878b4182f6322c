# Java took its children for dead

**Found by** a tester (a model), who saw that `ProcessHandle.isAlive()` was false.

**Cause.** Java reads a process's time of starting from `/proc/PID/stat`, and there was only `/proc/self/stat`.

**Fix.** Each process has that file, with that time.

**Cost.** None.

**Test.** `AsOnLinux.AProcessCanSeeThatAnotherIsAlive`.
