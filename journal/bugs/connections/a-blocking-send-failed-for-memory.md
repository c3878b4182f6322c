# A blocking send failed when memory was short

Found by a tester (a model).

**How it showed.** With 2 MiB free and 24 slow readers, `send` gave `ENOMEM`, where Linux waits.

**Cause.** A connection's budget had room, the heap had none, and the link threw.

**Fix.** The socket counts as full, and its writer is woken 10 ms later to try again.

**Test.** `GuestNetwork.AWriterThatFindsNoMemoryWaitsAndIsWoken`.

**Cost.** None.
