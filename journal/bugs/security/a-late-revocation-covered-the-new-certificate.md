# A late revocation covered the new certificate

Found by the tester `clients`, a model. Case: `late-revocation-revokes-the-new-certificate`.

**How it showed.** An HTTP caller gave up on a dead link, revoked through another host, and issued a new certificate. The link returned with the first request, which revoked that one too.

**Cause.** This route alone did not [wait to hear from its caller](../operations/a-late-change-undid-later-ones.md), and a revocation's time is by default the present.

**Fix.** It begins as every other change does.

**Cost.** A round trip, on a connection that has been quiet.

**Test.** `test_a_revocation_that_a_returning_link_delivers_before_its_callers_close_is_dropped`.
