# Memory that ran out inside a system call lost waiting swaps

This was left by [the fix for kills](a-kill-bypassed-the-kernel.md), whose cases the tester `programs`, a model, had found.

**How it showed.** A service posted 1,500 swaps, and then read into more untouched memory than it had. The bank got 1,024. After the same end, the next program found a robust mutex in a file still locked.

**Cause.** Only a thread's own fault left the kernel its last two frames. If the kernel or the runner touched the page for it, as in `read`, `getrandom` or `mremap`, the runner used them up and ended the guest.

**Fix.** The check is where frames are lent, so it holds whoever touches a page of the program. If the kernel is running, the runner makes it jump to the program's end, and the system call never goes on.
That is safe because the kernel touches the program's memory only to copy, and the end does not use the volume, whose open transaction is dropped as before.

**Cost.** Such a call ends its program two frames sooner.

**What was left.** The kernel's heap takes frames only as it is touched. So a buffer that it has allocated can take the last frame later, perhaps inside `malloc`, where the kernel cannot be left.
To touch the heap as it grows would close that. It was not built: buffers double, so every service would need more memory, and some that fit now would be killed with requests paid and unanswered.

**A later fix.** The runner makes the kernel jump to its end from there too. It then only marks the robust mutexes, which needs no sound heap, and exits. It costs nothing.

**Tests.** `tests/test_out_of_memory.py`.
