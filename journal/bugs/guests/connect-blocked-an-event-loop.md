# A `connect` that must not block stopped an event loop

Found by the tester `programs`, a model. Case: `nonblocking-connect-blocks-on-a-full-backlog`.

**How it showed.** An asyncio service made 150 calls at once to its own port, whose backlog was 100, and never answered.

**Cause.** A connection is made at once or not at all, so the call waited for room. Its thread was the one that would accept.

**Fix.** Such a connection passes the backlog. Linux would make it a moment later.

**Cost.** Only descriptors and memory bound that queue. A `connect` to an outlet with [too many waiting swaps](../swaps/accepted-swaps-were-dropped.md) still blocks, as the kernel ends that wait by itself.

**Test.** `Sockets.AnEventLoopOutlastsAFullBacklogAndAFullSocket`.
