# The fetch of a listed refusal made the payment

Found by a tester (a model).

**How it showed.** A payment was declined with 402, and the client was told so. After a crash the reconciler fetched the listed call, Keel sent it, and the bank paid.

**Cause.** A refusal was erased once it had been read, and a request with a refused key is a new try.

**Fix.** Refusals are kept like other outcomes. While one is listed, each repeat gets it, even with other credentials. A refusal that a retry has replaced
is left off the list, since the second of two fetches would count as a new try.

The first fix freed the key once the present program had read the refusal. A tester then let a client's retry read it, and the reconciler's fetch paid. So a refusal now stands until it is acknowledged.

That still left out refusals that ask for another try (401, 408, 429, 5xx, `not-sent`), which a whole reading freed: a reconciler that retries those before it acknowledges would otherwise never end.
So their second repeat was sent. Keel cannot tell a second fetch from a second try, and now asks the program. Every listed refusal stands, whatever its status, unless the repeat has `Keel-Retry: true`.

| Other way to let a reconciler retry | Why not |
|---|---|
| Acknowledge, and then retry | A crash between the two forgets a debit whose credit was refused |
| A header on the fetch instead | A program that knows nothing of it would get the unsafe reading |

The header is passed on to an HTTPS service, since a signature may cover it. Prints have always left out headers with the word `retry`, so it makes no `key-reused` at an older host.

**Tests.** `test_no_fetch_of_a_listed_refusal_that_asks_for_a_retry_is_sent`, `test_a_listed_refusal_is_tried_again_by_a_declared_retry`, `test_the_fetch_of_a_listed_refusal_is_not_sent`, `test_a_listed_refusal_whose_response_is_gone_keeps_its_status` and `test_a_refusal_that_is_not_owed_blocks_no_retry`.
In `test_the_id_of_a_refusal_does_not_acknowledge_its_paid_retry`, the next program now reads the whole 429, and declares its retry.

**Cost.** A retry of a listed refusal without the header gets the old refusal, until the list is acknowledged. A reconciler that loops until it gets past a 429 needs the header, or an operator.
