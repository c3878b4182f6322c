# A revoked certificate left calls in doubt

Found by a tester (a model), with `a-refused-certificate-puts-calls-in-doubt`.

**How it showed.** A bank refused the hosts' certificate in the handshake, and each payment ended in doubt.

**Cause.** In TLS 1.3 that alert comes after the request was written, and only four such alerts were known.

**Fix.** Those for a revoked, an unsupported and an otherwise refused certificate count too.

**Tests.** `test_a_call_waits_while_its_certificate_is_revoked`.
