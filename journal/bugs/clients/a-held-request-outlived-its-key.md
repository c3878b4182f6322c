# A held request outlived its key

Found by a tester (a model). Case: `a-held-attempt-outlives-its-key-and-pays-twice`.

**How it showed.** A gateway froze with a request. Its client repeated the key elsewhere, and the key expired. The gateway woke, and the request ran again.

**Cause.** A key was judged when the request reached the inbox, however long hosts had held it.

**Fix.** A gateway drops a request whose caller has left before its first try. Each host adds the time for which it held a keyed request, from its arrival in
the socket, and the key is judged as of then. The VM records the latest expiry that it has dropped, and refuses an older request. To refuse only those held for
a whole lifetime was the first plan, but a repeat that comes near the end of its key's life needs less than that.

That left the time on the link between two hosts, which neither can see, and a fixed allowance of 15 s only moved the limit. Now the primary's host asks the
sender for the request's age once the request has arrived. The answer is measured later than the arrival, so it covers any delay, and no clocks are compared.
A request that its sender has given up is dropped.

**Cost, and what is left.** Expired keys stay for 150 s unless their room is needed, and then a request that was held for over 2 s can get 503. A keyed request that
is passed between hosts takes one more round trip. A host of 0.5.0 tells no age. Nobody can count the way from a client to its gateway, so a true repeat gets its
first response for 15 s more.

**Tests.** `test_an_attempt_that_a_host_holds_while_its_key_expires_does_not_run`, `Keys.AHeldRequestIsJudgedAsOfItsArrival` and
`KeyedRequest.OneThatALinkHoldsWhileItsKeyExpiresDoesNotRunAgain`.
