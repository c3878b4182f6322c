# A rewritten `Location` showed a credential

Found by a tester (a model).

**How it showed.** The bank quoted a token of the form `ID|SECRET` in a `Location`, and the program read `17%7C…`.

**Cause.** Keel escaped the URL before it looked for credentials.

**Fix.** In a response with a `Location` it also hides each credential in that escaped form, which covers OAuth tokens too.

**Tests.** `test_a_rewritten_location_shows_no_credential`.
