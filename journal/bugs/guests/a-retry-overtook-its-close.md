# A retry without a key overtook its own close, and paid twice

Found by a tester (a model). No release had it.

**How it showed.** A Go service timed out, closed its connection with nothing read, and retried at once. The retry should get `duplicate`. It was sent for 296 of 608 invoices beside large downloads, and for 43 of 1,884 without.

**Cause.** The kernel tells the host of a close from a timer that is due at once, and takes a request inside `write`. Timers had begun to rest when they got ahead of the threads, and a change for speed made each rest a whole turn. A close, a dial and a write fit in one.

**Fix.** Timers that are set to 0 never rest. Those are the kernel's own reactions to a system call, so every one of them keeps its place before the next call. The first draft missed a call that had been blocked, after which only the thread's deadline brings the timers.

**Cost.** None: 0.7.0 ran those after each call too.

**Test.** `test_a_retry_without_a_key_does_not_overtake_its_close`, which paid 88 of 100 twice without the fix.
