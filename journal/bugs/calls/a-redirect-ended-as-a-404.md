# A 303 after a payment ended as the kernel's 404

Found by a tester (a model), with `a-redirect-after-paying-becomes-a-404`.

**How it showed.** The program's client followed `Location: /v1/payments/1` on the outlet's port, and took the 404 for the bank's refusal.

**Cause.** The program knows the receiver under another URL.

**Fix.** The host resolves a redirect's `Location`. One under the outlet's `url` then leads through the outlet, and any other is a whole URL.

**Tests.** `test_a_redirect_leads_back_through_the_outlet_or_names_its_service`.

**What the first fix missed.** A second tester (a model) found this. Another VM's redirect, and a `Location` with brackets, were left as they were. See `test_another_vms_redirect_leads_back_through_its_outlet`.
Still open: once a client has followed a 307 or 308, a retry of its first request gets 422. See `test_a_retry_of_a_redirected_call_is_not_refused`.
