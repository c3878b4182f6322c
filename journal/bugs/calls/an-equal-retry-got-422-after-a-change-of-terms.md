# An equal retry got 422 after `varying_headers` had changed

**Found by** a tester (a model).

**How it showed.** A header was added to `varying_headers`. A byte-for-byte retry of a paid call was then told to take a new key.

**Cause.** A sum of headers made under the old terms was compared with one made under the new.

**Fix.** A call keeps a hash of each header, whatever the terms, and the present terms are applied to both requests. A key that has moved to the table
keeps two sums, of the headers that counted and of those that did not, and a retry matches if its headers can be divided so.

**Cost.** Beyond the latest 1,024 keys, a retry that really differs in a header that counted at the time still gets 422, which names the first call's status.

**Test.** `test_a_retry_is_known_after_the_headers_that_vary_have_changed` in tests/test_call_keys.py, and `CallPrint` in src/protocol/calls.
