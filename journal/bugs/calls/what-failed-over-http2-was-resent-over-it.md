# What failed only over HTTP/2 was resent over it for hours

Found by a tester (a model), behind nginx 1.22 with its defaults.

**How it showed.** A query of 13 KiB ended the shared connection at each try, with the payments beside it. A bank whose nginx passed on an `Upgrade` header paid, and was never heard.
A bank that reset each stream with `HTTP_1_1_REQUIRED` had its 402 withheld, since that answered a resend.

**Cause.** Nothing fell back to HTTP/1.1, and heads of any size shared a connection.

**Fix.** A head over 4 KiB, and each attempt after a broken stream, go by HTTP/1.1. A response that the library rejects turns HTTP/2 off for the outlet until its next reload.
`OPTIONS *` goes before the first payment, so that no payment is the one to find that out.

**Tests.** `test_what_http_2_could_break_goes_by_http_1_1` and `test_no_payment_is_the_first_to_learn_that_a_service_takes_only_http_1_1`.

**What remains.** With `http2 = true`, a server that asks for HTTP/1.1 only at some paths still leaves the first such attempt unknown, so a 4xx to its resend is no outcome.
Probing the payment's own path is not harmless: many handlers ignore the method.
