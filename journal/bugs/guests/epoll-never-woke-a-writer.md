# `epoll` never woke a writer whose socket had been full

Found by the tester `programs`, a model. Case: `epoll-writer-never-wakes-on-a-full-socket`.

**How it showed.** Go, Node and asyncio hung on any transfer of over 256 KiB between their own sockets.

**Cause.** A read announced room before it made any. An epoll looks at once, and so dropped the event. Blocked threads look later, which hid it.

**Fix.** The read comes first. Pipes, datagrams and event descriptors had the right order. It costs nothing.

**Test.** `Sockets.AnEventLoopOutlastsAFullBacklogAndAFullSocket`.
