# Real token servers stopped payments

Found by two testers (models).

**How it showed.** After one hung and one failed token request, calls waited 52 s and got 503. Apigee's `BearerToken` was refused. A server that repeats its token said `expires_in: 0` at each expiry, and calls were refused for a second.

**Cause.** Any answer cancelled the timer for the next request, and the grant's reader was too strict.

**Fix.** The requests for one token are a *round*, which begins new ones until `timeout_s` and honours `Retry-After`. A token with no time left is asked for again after a second, three times at most.

**Tests.** `test_a_hung_and_a_failed_token_request_hold_up_no_call`, `test_a_token_at_its_very_end_is_asked_for_again` and `OauthText.TakesAGrantAsServersReallyWriteIt`.
