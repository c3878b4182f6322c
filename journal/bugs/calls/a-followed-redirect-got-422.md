# A client that followed a 307 got 422

**Found by** two testers (models).

**How it showed.** A keyed payment was refused as `key-reused` at the place to which it had been sent on: if the redirect had a page that Go's client does not read, if it was owed from an earlier program, or if a second try was open at the first place.

**Cause.** The follower counted as another call, and such a call gets a key only once the first refusal has been read whole and is not owed.

**Fix.** A request for the very place that the redirect named shows that the redirect was read. If a second try is open, the follower joins it. Sending it at once, as one tester's script expected, would pay twice if the first place took that try.

**Cost.** A follower may be redirected once more.

**Test.** The three tests after `redirect` in tests/test_call_keys.py.
