# A 303 after a payment ended as the kernel's 404

Found by a tester (a model), with `a-redirect-after-paying-becomes-a-404`.

**How it showed.** The program's client followed `Location: /v1/payments/1` on the outlet's port, and took the 404 for the bank's refusal.

**Cause.** The program knows the receiver under another URL.

**Fix.** The host resolves a redirect's `Location`. One under the outlet's `url` then leads through the outlet, and any other is a whole URL.

**Tests.** `test_a_redirect_leads_back_through_the_outlet_or_names_its_service`.

**What the first fix missed.** A second tester (a model) found this. Another VM's redirect, and a `Location` with brackets, were left as they were. See `test_another_vms_redirect_leads_back_through_its_outlet`.
And once a client had followed a 307 or 308, its retry of the first request got 422, since the key then belonged to the last path.

**Second fix.** A redirected call's record stays, with the digest of the request that would follow it. If that request comes, it notes where the chain began, and a retry
there counts as its own. In the table of keys that takes the place of the path's hash, so no record grows. Sending the first request again was considered, but a
receiver whose 307 has ended would then pay twice. `Referer`, which clients add as they follow, no longer counts as a difference.

**Its cost.** It waits for level 8. Once the response has been dropped, such a retry gets 409 `already-made` even at an outlet with keys.

**Its tests.** The last two of tests/test_call_keys.py, and tests/test_call_pages.py.
