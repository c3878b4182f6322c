# A second key header hid the program's key

Found by a tester (a model).

**How it showed.** The outlet took keys in `X-Request-ID`, which the program's tracing set anew for each try. Its steady `Idempotency-Key` was ignored, and a retry paid again.

**Cause.** `key_in` took the first of the two headers that it found.

**Fix.** Different values get 400 `invalid`. Preferring either header would only move the bug to programs whose library makes up the other.

A tester found that this told the retry of a call that 0.7.0 had paid that it was invalid. So a request still joins a call that has either key, and gets 504 `key-reused` if the table may have one.

**Tests.** `test_two_different_keys_are_refused`.

**Cost.** A program that sent two steady, different keys must drop one.
