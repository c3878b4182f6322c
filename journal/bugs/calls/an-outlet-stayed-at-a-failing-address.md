# An outlet stayed at an address that answered 503

Found by a tester (a model).

**How it showed.** One of a bank's two addresses gave 503, and nine attempts in 25 s all went there.

**Cause.** Only the client for swaps put such an address last.

**Fix.** After 502, 503 or 504, an outlet whose URL has a name does so too, and closes its connections that are idle.

**Tests.** `HttpsPool.LeavesAnAddressThatAnswers503`.
