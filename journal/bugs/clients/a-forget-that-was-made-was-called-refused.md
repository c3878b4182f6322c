# A forget that was made was called refused

The tester `record`, a model, found it with `forget-is-refused-although-it-ran`.

**How it showed.** The host that had a `keel vm forget` died before it answered. The next said that there was no such client, and the command exited with 3.

**Cause.** After an unanswered attempt, any `DELETE`'s 404 was passed on as final. Only the deletion of a VM takes that for success.

**Fix.** For the others, such as `host remove` and a cancelled move, the outcome is unknown.

**Test.** `ApiClientTest.ARepeatedForgetThatFindsNoClientMayHaveBeenMade`.
