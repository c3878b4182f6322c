# A fatal TLS alert passed a cut response as whole

**Found by** a reviewer (a model), from reading.

**How it showed.** A bank's TLS failed in the middle of a body that had no length. The program read `amount=10` for `amount=1000000`, with status 200.

**Cause.** OpenSSL sets "received shutdown" at a fatal alert too, and tells the two apart only by the error in its queue. Keel emptied that queue before it asked.

**Fix.** `read` classifies the end at its first failure, while the error is still there, and keeps that verdict. It first clears any error that other code left on the thread, which could
otherwise also have passed for a refused certificate, and so for a call that was not sent.

**Test.** `test_a_fatal_alert_does_not_end_a_body_that_has_no_length`.
