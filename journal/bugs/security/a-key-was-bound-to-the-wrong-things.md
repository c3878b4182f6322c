# A key was bound to the wrong things

Found by a tester (a model). Cases: `one-caller-gets-anothers-response`, `a-renewed-certificate-cannot-repeat-its-key` and
`a-new-credential-header-refuses-true-repeats`.

**How it showed.** Callers that a service knew by `X-Api-Key` got each other's responses. True repeats got 422 after a certificate was renewed, or after
`--credential-header` changed.

**Cause.** A key kept one hash, of the request, the certificate's bytes and the headers that were credentials at that moment. By default those were two.

**Fix.** From level 8 a key keeps a hash of each header, marks the credentials, and names a certificate by its issuer and subject. A header counts if it was a
credential at either time. The usual ones are found by the words in their names. To bind every header but known ones was rejected: any proxy's request id would
then refuse true repeats.

**Cost, and what is left.** A key takes about 40 more bytes, and 20 for each header. Keys that were kept below level 8 are compared as before. A header with an
unusual name still needs `--credential-header`.

**Tests.** `tests/test_gateway_credentials.py`.
