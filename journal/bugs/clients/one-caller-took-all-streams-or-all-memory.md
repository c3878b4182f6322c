# One caller took all streams, or all memory

**Found by** a tester (a model).

**How it showed.** A viewer's unended streams, or a stalled VM's requests, held every other HTTP/2 client to one request. A client that read none of 1,400 large responses made the daemon grow by 1.6 GiB, and refuse everybody.

**Cause.** The budget of streams had no shares, and responses were counted but not bounded.

**Fix.** A full server refuses only a holder or address that has over 100 streams, and the gateway keeps its last quarter for VMs that have little. A response cannot be refused before it comes,
so from 448 MiB the connection with the most unread loses some, first those that a repeat can fetch again.

**Cost.** A client that is so far behind can lose the response to a request without a key.

**Tests.** tests/test_gateway_neighbours.py, `BodyRoom.*` and `Http2.AConnectionKeepsItsCreditAndAFullServerRefusesOnlyThoseWhoHoldMuch`.
