# A 401 to `X-ApiKeyId` was resent for hours

Found by a tester (a model), in the last check of 0.7.0.

**Cause.** Sharing the gateway's words for credentials had made `apikey` count only at the end of a word.

**Fix.** For this question, which decides only when to say "in doubt", it counts anywhere in a name again. The gateway's list is unchanged, since stored keys rest on it.

**Tests.** `CallPrint.AKeysIdIsACredential`.
