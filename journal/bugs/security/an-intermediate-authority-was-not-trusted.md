# An outlet's intermediate authority was not trusted

Found by the tester `assumptions`, a model: `outlets-signing-authority-is-not-trusted`.

**How it showed.** With `ca` set to the authority that signed the certificate, as the manual says, no swap was sent.

**Cause.** OpenSSL wants a chain to end at a self-signed root unless told otherwise.

**Fix.** `X509_V_FLAG_PARTIAL_CHAIN` for outlets with their own trust. The cluster's own connections are unchanged.

**Cost.** None.

**Test.** `test_an_outlets_authority_may_be_an_intermediate_one` in tests/test_named_outlets.py.
