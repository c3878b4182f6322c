# A host of 0.7.0 called an unsent payment `already-made`

Found by a tester (a model), in the fix that [keeps a listed call's key](../calls/the-fetch-of-a-refusal-made-the-payment.md), before its release.

**How it showed.** A call was resolved as not sent on a new host, and its program ended. The VM moved to an old host, which told the retry that an operator had found it sent.

**Cause.** The record now kept its key. 0.7.0 joins any unread call, and says `already-made` if that has no response.

**Fix.** A call with a key, no effect and no response is never stored as unread, so the old host sends its retry, as it always has. Clearing the key below level 10 would have let a new host send a reconciler's fetch.

**Tests.** `CallBook.NoRefusalWithoutAResponseIsStoredAsUnread`.
