# The fetch of a listed refusal made the payment

Found by a tester (a model).

**How it showed.** A payment was declined with 402, and the client was told so. After a crash the reconciler fetched the listed call, Keel sent it, and the bank paid.

**Cause.** A refusal was erased once it had been read, and a request with a refused key is a new try.

**Fix.** Refusals are kept like other outcomes. While one is listed, each repeat gets it, even with other credentials. A refusal that a retry has replaced
is left off the list, since the second of two fetches would count as a new try.

The first fix freed the key once the present program had read the refusal. A tester then let a client's retry read it, and the reconciler's fetch paid. So a refusal now stands until it is acknowledged.
Only one that asks for another try (401, 408, 429, 5xx, `not-sent`) is still freed by a whole reading. Keel cannot tell a second fetch from a second try, and a reconciler that retries those before it acknowledges, as 0.7.0's manual allows, would never end.

**Tests.** `test_a_listed_429_is_tried_again_once_it_has_been_read`, `test_the_fetch_of_a_listed_refusal_is_not_sent`, `test_a_listed_refusal_whose_response_is_gone_keeps_its_status` and `test_a_refusal_that_is_not_owed_blocks_no_retry`.
In `test_the_id_of_a_refusal_does_not_acknowledge_its_paid_retry`, the next program now reads the whole 429 and not only its status.

**Cost.** A real retry of a listed 402 gets the old refusal, until the list is acknowledged.
