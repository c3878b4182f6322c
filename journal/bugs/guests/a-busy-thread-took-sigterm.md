# A busy thread took SIGTERM

**Found by** a tester (a model), in the case `a-busy-thread-takes-sigterm-and-the-books-are-not-saved`: a Python service never ran its handler, and the restart killed it with its books unsaved.

**Cause.** The kernel woke the first thread, as Linux does, but whichever thread ran next took the signal. Python only notes a signal there, for its first thread, which had gone back to sleep.

**Fix.** One function names the thread that a process's signal is for: the first, unless that blocks it. Only that thread is woken, interrupted and given it.

**Cost.** None.

**Test.** `Signals.TheFirstThreadGetsThemWhileAnotherComputes`.
