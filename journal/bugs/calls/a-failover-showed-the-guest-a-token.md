# A failover showed the guest an OAuth token

Found by a tester (a model).

**How it showed.** A bank quoted the caller's token in the response that it stored under a key. The primary died, the heir's resend got that response, and the program read the dead host's token, which was still valid.

**Cause.** A host hid only the tokens that it had had itself.

**Fix.** A call with a key leaves only with a token whose *mark* its VM has committed: its length, the sum of its bytes, and 64 bits of its SHA-256. An outlet that has another token sends nothing and names the mark, and the call goes again after that commit.
A resend's response is searched for the latest 16 marks. The sum slides along the text, so few places need a digest.

| Option | Why not |
|---|---|
| Hide what follows `Bearer` | A bank may quote the token alone |
| Publish marks in etcd, or to all hosts | Calls must go on without etcd, and beside silent hosts |
| Keep the mark in the call's record | That is gone when a later retry fetches a response by its key |
| A fast hash | Exports hold the marks, and it could give a short token away |

**Cost.** One more commit for a VM's first calls after each new token, and after a failover or a move. A host of 0.7.0 records no marks.

**Tests.** `test_a_resend_shows_no_earlier_hosts_token`, and `TokenMarks.HideTheirTokensAnywhereAndNothingElse`.
