# A failover showed the guest an OAuth token

Found by a tester (a model).

**How it showed.** A bank quoted the caller's token in the response that it stored under a key. The primary died, the heir's resend got that response, and the program read the dead host's token, which was still valid.

**Cause.** A host hid only the tokens that it had had itself.

**Fix.** A call leaves only with a token whose *mark* its VM has committed: its length, the sum of its bytes, and 64 bits of its SHA-256. An outlet that has another token sends nothing and names the mark, and the call goes again after that commit.
Each response is searched for the latest 16 marks. The sum slides along the text, so few places need a digest.

| Option | Why not |
|---|---|
| Hide what follows `Bearer` | A bank may quote the token alone |
| Publish marks in etcd, or to all hosts | Calls must go on without etcd, and beside silent hosts |
| Keep the mark in the call's record | That is gone when a later retry fetches a response by its key |
| A fast hash | Exports hold the marks, and it could give a short token away |

**What the first fix missed,** as another tester (a model) found. It searched only resends' responses. After a move, the retry of a stored 402 is a first attempt, and a `GET` of the payment has no key.

**Cost, and what is left.** One more commit for a VM's first calls after each new token, and after a failover or a move. One pass over a response for each mark. A host of 0.7.0 records no marks, and a VM has none of tokens that only other VMs have used.

**Tests.** `test_a_resend_shows_no_earlier_hosts_token`, `test_no_later_call_shows_an_earlier_hosts_token`, and `TokenMarks.HideTheirTokensAnywhereAndNothingElse`.
