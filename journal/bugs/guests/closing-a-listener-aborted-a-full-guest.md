# Closing a listener aborted a guest whose memory was full

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** After `ENOMEM`, a program closed its listener before it saved its books. The kernel ended with `std::bad_alloc`, and the books were empty.

**Cause.** The socket's destructor exchanged its queue for a new `std::deque`, which allocates even when empty.

**Fix.** The queue is emptied in place. It costs nothing.

**Test.** `Files.ACallThatFindsNoMemoryChangesNothing`, which refuses each allocation in turn, now closes a listener too.
