# A cut response passed as whole over HTTP/2

Found by a tester (a model), behind HAProxy 2.6.

**How it showed.** A worker died between two chunks of a 201, and the program read `amount=125` for `amount=125000`.

**Cause.** That proxy ends such a stream with `END_STREAM`, so nothing on the wire shows the cut. Over HTTP/1.1 it leaves out the last chunk. Keel chose HTTP/2 unasked.

**Fix.** `http2` is off unless an outlet asks for it, and the manual says when that is safe.

**Tests.** `test_only_calls_that_may_be_sent_again_share_a_connection`, whose outlet `unasked` must get HTTP/1.1.

**Cost.** By default each open call has a connection again, as in 0.6.0.
