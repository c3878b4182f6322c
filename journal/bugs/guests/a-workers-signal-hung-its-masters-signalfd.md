# A worker's signal hung its master's `signalfd`

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A forked worker had a blocked `SIGCHLD` pending. The master's `poll` said that its signalfd was readable, and its `read` blocked for good.

**Cause.** A file had one answer to what is ready. Since epoll also asks while no thread runs, a signalfd counted the signals of every process that had it.

**Fix.** A file now gives a second answer, for the thread whose call is being served. `poll`, `select` and `epoll_wait` report by that one. Epoll still queues by the wide one, and keeps an item that is ready only for another thread. It costs a virtual call for each file that is asked.

**Test.** `Signals.ASignalFileShowsOnlyTheCallersSignals`, which compares with Linux.
