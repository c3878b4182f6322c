# A held request outlived its key

Found by a tester (a model). Case: `a-held-attempt-outlives-its-key-and-pays-twice`.

**How it showed.** A gateway froze with a request. Its client repeated the key elsewhere, and the key expired. The gateway woke, and the request ran again.

**Cause.** A key was judged when the request reached the inbox, however long hosts had held it.

**Fix.** A gateway drops a request whose caller has left before its first try. Each host adds the time for which it held a keyed request, from its arrival in
the socket, and the key is judged as of then. The VM records the latest expiry that it has dropped, and refuses an older request. To refuse only those held for
a whole lifetime was the first plan, but a repeat that comes near the end of its key's life needs less than that.

**Cost, and what is left.** Expired keys stay for 150 s unless their room is needed, and then a request that was held for over 2 s can get 503. Time that a
message spends between two hosts is not counted, so a true repeat gets its
first response for 15 s more, which is as long as a host awaits one try.

**Tests.** `test_an_attempt_that_a_host_holds_while_its_key_expires_does_not_run` and `Keys.AHeldRequestIsJudgedAsOfItsArrival`.
