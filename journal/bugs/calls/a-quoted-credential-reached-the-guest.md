# A quoted credential reached the guest

Found by a tester (a model), with `a-gzipped-response-gives-the-guest-the-credential`, `quoted-credential-reaches-the-guest`, `api-key-given-as-text-reaches-the-guest`.

**How it showed.** A receiver's error quoted the outlet's token, and the program read it.

**Cause.** Only the last word of `Authorization` or of a file was hidden, and only in the bytes as they came.

**Fix.** Every configured header is hidden, whole and word by word, and an outlet with credentials asks for `identity`. Headers such as `Accept` are left out, since hiding `application/json` would spoil every response.

**Cost.** Responses are not compressed. An account's name in a configured header is hidden too, unless the header is declared `public`.

**Tests.** `test_no_part_of_a_configured_header_reaches_the_program`.

**What the first fix missed.** A second tester (a model) found this. Any header's first word was taken for a scheme. Now only that of `Authorization` is.

A developer (a model) then found that a service which compresses unasked still got a credential through. Such a body is now unpacked first if it has gzip
or zstd. Otherwise it is withheld, which leaves a payment in doubt. Test: `test_a_response_that_is_compressed_unasked_carries_no_credential`.
