# What failed only over HTTP/2 was resent over it for hours

Found by a tester (a model), behind nginx 1.22 with its defaults.

**How it showed.** A query of 13 KiB ended the shared connection at each try, with the payments beside it. A bank whose nginx passed on an `Upgrade` header paid, and was never heard.

**Cause.** Nothing fell back to HTTP/1.1, and heads of any size shared a connection.

**Fix.** A head over 4 KiB, and each attempt after a broken stream, go by HTTP/1.1. A response that the library rejects turns HTTP/2 off for the outlet until its next reload.

**Tests.** `test_what_http_2_could_break_goes_by_http_1_1`.

**What remains.** With `http2 = true`, the attempt that meets such a response, or `HTTP_1_1_REQUIRED`, is unknown. So a 4xx to its resend is no outcome. A probe before the first payment would not
cure that, since servers ask for HTTP/1.1 by path.
