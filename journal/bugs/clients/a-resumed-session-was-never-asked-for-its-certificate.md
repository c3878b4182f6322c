# A resumed session was never asked for its certificate

**Found by** a tester (a model).

**How it showed.** After `--client-ca`, nginx got 403 for every request, although it had a good certificate.

**Cause.** The server stopped giving tickets, but decided that only after OpenSSL had accepted an earlier one.

**Fix.** It decides in the callback for the ClientHello. A connection that was never asked gets 421 and is closed, which covers open connections and those that a browser shares between hostnames.

**Cost.** Each such connection has one request refused.

**Test.** `test_a_caller_from_before_the_authority_is_asked_for_its_certificate`.
