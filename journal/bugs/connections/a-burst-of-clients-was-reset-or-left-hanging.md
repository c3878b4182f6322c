# A burst of new connections was reset, or left hanging

Found by a tester (a model).

**How it showed.** Of 3,000 clients at a backlog of 4,096, up to 1,094 were reset after `connect` had succeeded. After a failover, 150 of 750 clients of a server with a backlog of 5 were connected and never served.

**Cause.** The table of handshakes had 1,024 places and evicted the oldest. A handshake that ended at a full queue was tried again only at the peer's next segment.

**Fix.** The backlog counts only when a SYN comes, and is at least 256. A peer that has been answered is always queued. The table follows the backlog, and a full one ignores new SYNs, until a handshake has gone unanswered for 3 s, which shows a flood. One that is given up is reset.

**Test.** `GuestNetwork.ABurstBeyondTheBacklogIsQueuedAndLaterSynsWait`, `ALongBacklogHasRoomForAsManyHandshakes`, and three tests of `Opening`. Two older tests pinned the eviction and the delay, and were rewritten.

**Cost.** A flood of SYNs delays other clients for 3 s in every 23.
