# A held retry outlived its key

Found by a tester (a model), with `held-retry-outlives-its-key-and-pays-twice`, `a-waiting-retry-outlives-its-key-and-pays-twice`.

**How it showed.** After a 502, the program's retry waited out the bank's outage, and was sent when the bank had forgotten the key.

**Cause.** The 502 had ended the first call, so the retry's key had no age.

**Fix.** [A 5xx ends no call](a-proxys-5xx-freed-the-key.md), so the retry joins the first. A retry that fetches a dropped response also takes the first call's time, and gets 409 once half the lifetime has passed.

**Tests.** `CallOutcomes.AfterA5xxAKeyKeepsItsFirstTime` and `CallKeys.FetchAResponseAgainOnlyWhileTheServiceSurelyKnowsThem`.

**What the first fix missed.** A second tester (a model) found this. A fetch went out under an `idempotency_header` that the first call never had, and paid again. It now needs the same header and lifetime.
A fetch of a 302 never ended, and now ends with the status that the call had. See `test_a_dropped_response_is_fetched_only_under_its_first_header`.
