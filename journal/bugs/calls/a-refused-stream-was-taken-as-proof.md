# A stream that a proxy had refused was paid twice

Found by a tester (a model), behind Debian's HAProxy 2.6.

**How it showed.** A bank's worker died after paying. Keel resent the call past its key's lifetime and paid three times, or gave the program a resend's 409 as a refusal, or said that the call was never sent.

**Cause.** HAProxy then sends `RST_STREAM(REFUSED_STREAM)`, which RFC 9113 reserves for requests that were not processed. Keel believed it, so each resend counted as a first attempt.

**Fix.** A reset from the peer is unknown, whatever its code, for calls, swaps and Keel's own client. Only a head that was never written, or an id above a `GOAWAY`'s last, shows that nothing ran.
See [the decision](../../decisions/calls/only-proof-says-not-sent.md).

**Tests.** `test_only_a_goaway_below_its_id_shows_that_an_attempt_was_not_sent`. It replaces `test_only_the_services_own_word_…`, which demanded the wrong rule.

**Cost.** After an honest `REFUSED_STREAM`, a 4xx to the resend is no outcome.
