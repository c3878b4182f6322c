# Another account's payment got the first one's 200

Found by a tester (a model), with `another-accounts-payment-is-answered-and-never-sent`.

**How it showed.** Five payouts differed only in `Stripe-Account`. One was sent, and all got its receipt.

**Cause.** No header was compared, since some change with each try.

**Fix.** All are compared, but for a list of those that libraries renew, and those that the outlet sets or declares. `Value-Date` is part of a payment, so dates are listed by name.

**Cost.** A retry with a new token in its own `Authorization`, or with an unlisted header that varies, gets 422 until the outlet names it.

**Tests.** `test_another_request_with_a_used_key_is_refused_and_erases_nothing` and `test_an_outlet_declares_statuses_without_effect_and_headers_that_vary`.

**What the first fix missed.** A second tester (a model) found this. A signed `Authorization` was left out whole, with the account that it names, and a load balancer's cookie made a retry get 422.
Both headers are now compared by their parts. See `test_a_signers_account_counts_but_not_its_signature_or_a_balancers_cookie`.
