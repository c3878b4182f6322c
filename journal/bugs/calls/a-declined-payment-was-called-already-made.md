# A declined payment was later called `already-made`

Found by a tester (a model).

**How it showed.** A resend got a 402 that the outlet declares final. When that response had been dropped, a retry got 409 `already-made`, though the bank never paid.

**Cause.** Every kept status without its response gave that answer.

**Fix.** Only a success or an operator's finding does. Any other status is given again, with `Keel-Error: response-gone`.

**Tests.** `test_only_a_success_is_called_already_made`.
