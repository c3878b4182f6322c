# The fetch of a listed refusal made the payment

Found by a tester (a model).

**How it showed.** A payment was declined with 402, and the client was told so. After a crash the reconciler fetched the listed call, Keel sent it, and the bank paid.

**Cause.** A refusal was erased once it had been read, and a request with a refused key is a new try.

**Fix.** Refusals are kept like other outcomes. While one is listed, each repeat gets it, even with other credentials, until the present program has read it whole. A refusal that a retry has replaced
is left off the list, since the second of two fetches would count as a new try.

**Tests.** `test_the_fetch_of_a_listed_refusal_is_not_sent`, `test_a_listed_refusal_whose_response_is_gone_keeps_its_status` and `test_a_refusal_that_is_not_owed_blocks_no_retry`.
In `test_the_id_of_a_refusal_does_not_acknowledge_its_paid_retry`, the next program now reads the whole 429 and not only its status.

**Cost.** A successor's first real retry of a listed refusal gets the old refusal.
